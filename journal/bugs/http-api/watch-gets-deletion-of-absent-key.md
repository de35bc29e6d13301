# A watch got the deletion of an absent key

**Found by** an independent tester (a model).

**How it showed.** A transaction put one key and deleted another that had never existed. The watch delivered both.

**Cause.** The leader logged all operations of a transaction that modifies anything.

**Fix.** It omits each deletion of a key that is absent at that point of the transaction. **Two cases stay open.** One is a key that goes after a large transaction has staged its deletion. A staged operation cannot be withdrawn, and restarting the staging for each expiry would starve an `apply`.

The other is a key that only a rollout has. The log keeps that deletion for the history, and a watcher outside the rollout reads its events from the log alone. Filtering them there needs the state before each
such transaction, so a lagging watcher of the base would replay the log. That was not built. A stricter checker found this case, in both of two runs of `rollout-follower-restarts`.

**Cost.** One lookup for each deletion. A large transaction with puts now also locks the keys that it deletes.

**Test.** `TestLogHasNoDeletionOfAnAbsentKey`, `TestLargeTransactionDeletesAKeyThatIsPutDuringItsEvaluation`. `TestLogHasNoDeletionOfAKeyThatGoesDuringAStaging` and
`TestWatchOfTheBaseGetsNoDeletionOfAKeyThatOnlyARolloutHas` are expected to fail.
