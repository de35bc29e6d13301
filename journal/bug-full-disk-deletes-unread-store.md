# A full disk deletes a store that a read error hides

**Open. Found by** an independent tester (a model).

**How it shows.** Every voter restarted with 20 MB free and a temporary `EIO` on its manifests, while a site lagged. Each deleted its intact files to make room for the site's older checkpoint.
Two of five runs lost every copy. They ran on an overloaded machine, and their controls did not all finish.

**Cause.** `makeRoom` removes an unreadable generation of the same history without proof that any peer holds its writes.

**Not yet tried.** It could wait until a leader has confirmed a position, which shows that a majority holds every acknowledged write. Never removing the files would let one bad sector stop a node with a small disk.

**Test.** `TestOlderSnapshotDoesNotRemoveAnUnreadableStateToMakeRoom` is expected to fail.
