# `EPILOG.MININDEX 0` made a Redis connection forget its last write

**Found by** an independent tester (a model), in the code.

**How it showed.** After that command, `EPILOG.WRITEINDEX` was 0. The same index makes the connection's reads wait for its own write.

**Cause.** The command cleared both bounds, so that a connection could recover from a write that a restore had lost. The `history_mismatch` error does that by itself.

**Fix.** It clears only the bound that it sets.

**Sequel.** A second tester (a model) showed that this error also cleared a valid last write when only the requested index was lost, and that a higher requested index hid a lost write. Each bound is now checked by itself.

**Tests.** `TestWriteCommands` and `TestEachBoundOfAConnectionIsLostByItself`.
