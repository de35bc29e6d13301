# A vouch with an outdated member list

**Found by** the author of [the fix for vouching](vouch-forks-history.md) (a model), as a lead. There were three bugs.

| Steps | Got | Cause | Fix |
|---|---|---|---|
| A voter is down while one voter is added and another removed. It is the only survivor. | After the vouch the removed voter was a member again, and the added one was revoked, although the state came from a site that knew both changes. | The branch took its members from the Raft log, and its state from the sites. | If the state is beyond the log, the entry that starts the branch carries the state's members. Those that the log lacks are learners. |
| Vouch for a machine image from before that voter last rejoined. | No leader in 90 s. | The log's ID was retired, so the voter dropped the vouch and asked to rejoin. | It takes its current ID, with an empty log. |
| Vouch for an image from when the cluster had one voter, beside two of the five current ones. | The five never converged. | A vouched voter ignored a newer member list, so it was a majority by itself. | It does not campaign while a new voter with that list answers. If its log has forked before the list, it discards the log. |

The first two ran on real processes, and the third on the consensus cores in virtual time.

**What remains.** The voters elect by the newest list in a surviving Raft log. If too few of its members can run, because the sites refuse those that were removed since,
only a restore from a site helps. That loses no more than the vouch would.

**Cost.** The entry that starts a branch has a new encoding, which no release has stored.

**Tests.** `TestVouchKeepsMemberChangesThatNoRaftLogHas`, `TestVouchForAnImageWithARetiredID` and `TestVouchedImageOfSmallerClusterDefersToCurrentVoters`.
