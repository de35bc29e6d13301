# A site with a full disk and unreadable files stayed behind after a restore

**Found by** a developer (a model), by reading.

**How it showed.** The site kept the files, raised an alarm, and had no room for the new history. With unreadable manifests, so did any node of a cluster that had ever been restored.

**Cause.** Files that might be of an earlier history were never removed, although a site saves nothing of a readable state that a restore replaces. Their history came from the manifests alone.

**Fix.** The log also gives their history. A site removes them if only restores have followed it, and a node of the new history is current.

**Cost.** That site cannot repeat lost revocations whose receipts were in those files.

**Tests.** `TestReplicaSavesNoStateThatARestoreHasReplaced`, `TestStateWithUnreadableChunksMakesRoomOnlyIfItIsRedundant`.
