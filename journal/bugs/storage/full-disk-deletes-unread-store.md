# A full disk deleted a store that a read error hid

**Found by** an independent tester (a model).

**How it showed.** Every voter restarted with 20 MB free and a temporary `EIO` on its manifests, while a site lagged. Each deleted its intact files to make room for the site's older checkpoint.
Two of the tester's five runs lost every copy. It needs the voters not to know their newest block: with `EIO` on `raft/marker` too, three voters fell back to the site's index 86.

**Cause.** `makeRoom` removed an unreadable generation of the same history without proof that any peer held its writes. So did the periodic check after any write to a full disk.

**Fix.** Both ask `Options.CheckRedundancy`. The node polls the voters and its parents, and counts those that are ready and that a leader has confirmed since its own start.
A replica needs one, and a voter half of the voters. The same run then lost nothing, and two of five voters with 20 MB free and a lasting error repaired themselves.

**Rejected.** One position from the leader proves only that the leader's store has the state. Four voters would delete theirs, and one lost disk would then lose it.

**Cost.** A node with unreadable files and no room for a second copy waits while too few nodes are current. Its alarm names the directory to delete. One test that expected
the removal without any peer now supplies a check that passes.

**Tests.** `TestOlderSnapshotDoesNotRemoveAnUnreadableStateToMakeRoom`, `TestUnreadableStateIsRedundantOnlyBesideCurrentVoters`, `TestOnlyANodeThatWasCurrentAfterTheGivenTimeIsConfirmed`.
