# A voter that missed a vouch was listed before it could vote

**Found by** an independent tester (a model).

**How it showed.** Two of five voters were down during a vouch. A third crashed before they returned. `member list` had shown five voters, and four ran with intact disks, but no write committed. No data was lost.

**Cause.** A voter without the first entry of the new history must rejoin, but `ProposeBranch` kept it in the member list as a voter.

**Fix.** Before its first block, the leader of the new history lists each voter that has not followed as a learner with a `RetiredID`. The voter IDs stay the same, and so does the size of a majority.

**Cost.** A voter that holds the first entry, but is unreachable at that moment, has to rejoin too. Until that leader accepts writes, the list is as before.

**Rejected.**

- Plain learners would lower the majority to two of three.
- The branch's own member list cannot retire them: the voters that store it may differ from those that were reachable at its proposal.
- The absent voter could vote with an empty log, since it has acknowledged nothing in the new history. But it cannot tell that from a return to a machine image from before the vouch.

**Tests.** `TestVoterThatMissedAVouchIsListedAsALearner` replaces an expected failure. Three tests had expected a stopped voter to be listed after a vouch, and now also start it.
