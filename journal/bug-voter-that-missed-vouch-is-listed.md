# A voter that missed a vouch is listed before it can vote

**Found by** an independent tester (a model).

**How it showed.** Two of five voters were down during a vouch. A third crashed before they returned. `member list` had shown five voters, and four ran with intact disks, but no write committed. No data was lost.

**Cause.** A voter without the first entry of the new history must rejoin, but `ProposeBranch` keeps it in the member list as a voter.

**Open.** No fix was implemented. Two were considered:

- Listing the absent voters as plain learners lowers the majority to two of three, so a write would no longer be on three of five disks.
- Listing them as learners with a `RetiredID` keeps the majority. But the list is part of the proposed entry, and the voters that store it may differ from those that were reachable at its proposal.
  Retiring one of them could leave the new history without a majority.

**Test.** `TestVoterThatMissedAVouchCanVoteIfListed`, an expected failure.
