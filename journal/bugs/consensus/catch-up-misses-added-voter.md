# Catch-up did not ask a voter that was added during the node's absence

**Found by** `TestOutdatedNodesAcceptAReaddedVoter/partition`, which failed in 1 of 36 runs on crowded cores.

**How it showed.** A voter returned from a partition. The only other running voter had been added meanwhile, and was elected. The returning voter's catch-up stayed at `searching` for a minute,
and no write committed. The leader's Raft log starts with a snapshot, which a follower accepts only once its store has caught up.

**Cause.** Catch-up took its sources from the stored roster and from membership. The roster lacked the new voter, and membership can take minutes to meet a node after a partition.
That is inferred from the code and the logs of that run: about 80 further runs that logged the sources did not fail.

**Fix.** Every voter with which a node has a session is a source.

**Test.** `TestCatchUpPollsAnUnknownVoterWithASession` failed without the fix.
