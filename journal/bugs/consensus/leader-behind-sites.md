# A leader that was behind the sites acknowledged writes, and then lost them

Found by an independent tester (a model), after [the fix for vouching](../restores/vouch-forks-history.md).

The only voter returned to an old machine image, and led at once. It then installed the sites' snapshot, whose sequence was higher: 192 of 432 writes that it had
acknowledged since vanished, with no alarm. A restore plan that ran again on rebuilt hosts ended the same way.

**Cause.** Nothing compared the leader's log with the signed blocks that gossip had already shown it.

**Fix.** A block that is known before a majority answers the leader must be in its log, by the argument for linearizable reads. If it is not, the leader revokes its ID
and counts as diverged, so its state is saved before a snapshot replaces it. A leader installs no snapshot of a later state. A vouch then continues from the sites' state.

Starting a new history without an operator was rejected. If both sides have acknowledged writes, one of them loses, and an old image or a wrongly founded cluster
could replace the data of every site.

**What cannot be fixed.** Until a site that is ahead answers, the voter cannot know, and acknowledges writes with indexes that were used before. A site that returns only after
the log is trimmed [finds the fork too](../restores/fork-beyond-the-log.md).

**Cost.** The only voter needs a vouch after it has returned to an image, also where it used to catch up in time by chance. Restored voters wait 1 s before they found
the cluster. The check itself compares two positions for each ReadIndex round.

**Tests.** `TestLeaderStopsAtACommittedBlockThatItLacks` and `TestOnlyVoterStopsIfAReplicaHasPassedItsImage`. The simulator fails if the check ever fires.
