# A snapshot deleted lost writes that a read error had hidden

A developer (a model) found it by reading, and another showed it on real processes. A vouch lost a write that only a stopped site held. The site's log returned `EIO` at its start. It installed the new history and removed its intact files, with no backup and no alarm.

**Cause.** The check for lost writes received the empty provisional state. A state with unreadable chunks was likewise removed after its backup had failed.

**Fix.** Such a generation moves to `retained-N/`. The store keeps trying to read it, passes its state to the same check, and only then removes it. The directory is created before the catalog changes, so a crash does not lose the files. On a full disk, a snapshot of a later history waits until the files are readable. Always refusing the snapshot would have let one bad sector stop a node for good.

**Tests.** `TestUnreadableStateIsSavedAfterAnotherHistoryHasReplacedIt`, `TestUnreadableStateIsSavedBeforeItMakesRoomForAnotherHistory`, `TestUnreadableStateIsSavedAfterAFailedMove`, `TestStateWithUnreadableChunksIsSavedBeforeItMakesRoom`.

**Cost.** Permanently unreadable files keep their space until the disk is full. If they may be of an earlier history, they stay until an operator deletes them, and can block a snapshot on a full disk. An alarm names them. The check replays their log, which takes as much memory as a repair.
