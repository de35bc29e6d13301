# Voters refused every write with 440 MiB left, and status hid any refusal for disk space

Found by an independent tester (a model), in the review of [the reserve](../../voter-disk-reserve.md). It was never released.

**How it showed.** Voters ran as root on ext4, and another program filled the disks up to root's 5%. Puts, deletions and `token revoke` were refused, while `status --stale` said "Writes are available".
A file system that reports no size never accepted a write.

**Cause.** The free space was that of an unprivileged user. The figure had been advice, and the reserve made it a gate. The refusal was only logged.

**Fix.** The host's root also counts ext4's reserved blocks, and a file system without a size is not full. A leader that refuses puts has an alarm, and `status` then says that writes are unavailable.

**Tests.** `TestOnlyRootMayWriteTheReservedBlocksOfExt4`, `TestFileSystemWithoutASizeIsNotFull`, and the step on `status` in `TestVotersWhoseDataFillsTheirDisksAcceptDeletions`.
The tester's script failed before the fix and passes now. Its variant for `status` no longer reaches a refusal as root, so only the Go test covers that.
