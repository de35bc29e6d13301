# A `MULTI` block lost a `DEL` before a `SET` of the same key

Found by an independent tester (a model).

**How it showed.** After `MULTI; DEL K; SET K v PX 500; EXEC`, a feed's entry of `K` returned when the new value expired. A staged entry stayed staged, and the finish published it.

**Cause.** A block sent only each key's last write. A put keeps hidden and staged values, which only a deletion removes.

**Fix.** The deletion is sent before the last put. Earlier puts are still omitted, so that no watcher gets [an unchecked value](../storage/watchers-receive-unchecked-put.md).

**Cost.** One more operation for such a key.

**Test.** `TestDeleteBeforeASetInOneBlockRemovesTheEntry`. Its first version passed without the fix, because its prefix kept no versions and so hid nothing.
