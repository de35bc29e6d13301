# A snapshot deleted a diverged state whose chunks were unreadable

**Found by** a developer (a model), by reading.

**How it showed.** In a test, a store with a temporary `EIO` on its chunks installed a snapshot of another fork of its history. Its own writes were neither saved nor retained.

**Cause.** Only a state of an earlier history was retained, or protected from a full disk.

**Fix.** Any state that fails a read while a snapshot passes it is retained. On a full disk, one that is known to have diverged is kept like one of an earlier history.
The first attempt also retained the state before a local repair, which an existing test caught.

**Cost.** A damaged state stays on the disk until the next check, which replays its log once. With a lasting read error it stays until its space is needed.

**Tests.** `TestForkedStateWithUnreadableChunksIsSavedAfterASnapshot`, `TestStateWithUnreadableChunksMakesRoomOnlyIfItIsRedundant`, `TestRetainedStateThatContradictsItsCertificateIsRemoved`.
