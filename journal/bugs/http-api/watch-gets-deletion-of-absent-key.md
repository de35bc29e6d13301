# A watch got the deletion of an absent key

**Found by** an independent tester (a model).

**How it showed.** A transaction put one key and deleted another that had never existed. The watch delivered both.

**Cause.** The leader logged all operations of a transaction that modifies anything.

**Fix.** It omits each deletion of a key that is absent at that point of the transaction. It cannot do that in three cases: a request over 1 MiB, a key that goes after its deletion was staged, and a key that only a rollout has,
whose deletion the history needs. Restarting the staging for each expiry would starve an `apply`. A stricter checker found the last case, in both of two runs of `rollout-follower-restarts`.

So an HTTP watch looks the deletions of a staged transaction, or of one that changes a rollout's entries, up in the state before it. It keeps a deletion that cancels a put of the same transaction. An event without any other operation becomes a progress line.

**One case stays open.** A replica keeps its states for half as long as its log, and the deletion is delivered if the state is gone. Answering `compacted` would halve the time for which a watch can resume.
Marks in the commit record were rejected too: the leader does not lock the deleted keys of a large request, so it does not know them.

**Cost.** One lookup for each deletion at the leader, where a large transaction with puts also locks the keys that it deletes. In those cases, one more in each HTTP watch, and a watch that is over 30 s behind makes the node replay its log, as an etcd watch does. Neither was timed.

**Tests.** `TestLogHasNoDeletionOfAnAbsentKey`, `TestLargeTransactionDeletesAKeyThatIsPutDuringItsEvaluation`, `TestWatchGetsProgressInPlaceOfDeletionsOfAbsentKeys`, `TestWatchOfTheBaseGetsNoDeletionOfAKeyThatOnlyARolloutHas`.
`TestWatchGetsNoStagedDeletionOfAnAbsentKey` replaces an expected failure that required the log itself to lack the deletion. `TestWatchBeforeTheOldestCheckpointGetsNoDeletionOfAnAbsentKey` is expected to fail.
