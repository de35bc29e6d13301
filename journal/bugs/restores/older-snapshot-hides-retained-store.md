# Voters did not return to their files after an older snapshot

**Found by** a developer (a model), beside [the same fault on a full disk](../storage/full-disk-deletes-unread-store.md).

**How it showed.** Every voter restarted with a temporary `EIO` on its manifests and its Raft log, and installed a lagging site's snapshot. After the errors had ended, no voter's store reached its Raft log, so none could lead.

**Cause.** The store switched back to its old files only until a snapshot had replaced them. It then kept them in `retained-N/`, and waited to pass them.

**Fix.** It also switches to a retained state that is beyond its head, if the Raft log has committed that state's last block or the next one. Without that proof the state could be a fork.

**Test.** `TestRetainedStateIsResumedAfterAnOlderSnapshotOnlyIfItIsCommitted`.
