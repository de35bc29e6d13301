# A vouch depended on its leader until another node had the state

**Found by** an independent tester (a model).

**How it showed.** The leader was killed as soon as the new history had started. Four running voters committed nothing until it returned. A second vouch lost the writes that
only that leader had applied, and the blocks that only Raft logs had held.

**Cause.** There were two. The first block committed while only the leader had its checkpoint, and that commit ends the old Raft logs. It also committed as soon as a bare majority
had the entry. The other voters heard of the history first and had to rejoin, so the leader was needed for a majority too.

**Fix.** The leader sends the checkpoint to the other voters, which fetch the chunks that they lack into their own `store/branch`. It proposes the block once a majority has synced a copy,
and each of them installs its own after the commit. The leader also counts no acknowledgement of that entry until every responsive voter has it, for up to 2 s. To Raft that is a lost message.

The copy can take long. If a node with later writes starts meanwhile, the leader ends its term and the next one takes them.

A further vouch still works if every copy is lost: a voter whose log ends with the branch may then lead with its earlier store. A branch whose history is not higher, as with a slow clock, is refused.

**Failed attempt.** The copies alone lost nothing, but the tester's script still found no leader: two of the four survivors were waiting to rejoin.

**Cost.** One more channel between voters. A majority needs the disk space for the chunks that it lacks beside its old state, and otherwise the vouch waits and names the voter. Whole chunks are copied, not differences,
and an empty voter may fetch the old history too meanwhile. With four empty voters, 40 MB and a leader's link of 100 Mbit/s, the first write took 45 s (one run, on crowded cores).
In an earlier script, where two of the voters receive 20 MB at 20 Mbit/s, it took 48 s, and that script gives up after 30 s. With 90 s it passed, and lost no write.
Each of those voters fetched the state twice over their shared link, by catch-up and as the branch: 112 MB for 42 MB of chunks. A copy now suspends catch-up. The first write then came after 28 s
instead of 52, with 64 MB on the link (one run each). The link alone needs 17 s, and the leader's search 2 s.
The simulator's model still gives the branch only to the leader.

**Tests.** `TestWritesContinueAfterTheLeaderOfABranchIsLost`, `TestVouchWaitsForCopiesAndTakesWritesThatReturnMeanwhile` and `TestBranchWaitsBrieflyForEveryResponsiveVoter` failed without the fix.
`TestCopiedBranchSurvivesPowerLoss` covers the syncs, and `TestVouchAfterTheOnlyHolderOfABranchHasCrashed` the further vouch.
