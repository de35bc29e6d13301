# `EXPIRE` of a large value ended the node

**Found by** an independent tester (a model).

**How it showed.** 200 connections each sent one `EXPIRE` of a 16 MiB value, and the replica ran out of memory.

**Cause.** A write reserved the size of its command, but `EXPIRE` and `PERSIST` copy the stored value, and `SADD` decoded it.

**Fix.** A stored value is decoded only for a command that depends on it, after the budget has granted its memory.

**Test.** `TestStoredValuesOfAWriteAreChargedToTheBudget`.
