# One caller could expire another's Redis cursors, and each stalled watch held its own copy of a value

Found by a model that followed what a caller controls through each route, and shown in package tests only.

**Cursors.** All connections of a listener shared a table of 4,096, so any reader's scans ended the scans of others. Each token now has its own table.

**Values.** A watch assembled a large staged value from the log for itself, or loaded it again once it had left a cache of 12 MiB. Stalled watches thus held up to 16 MiB each, outside any budget.
Both paths now use the cache, which also finds, through a weak pointer, an evicted fragment that a watch still holds. The memory is then bounded by the distinct values in the log, and not by the connections.
Charging each watch to the budget was the alternative, but stalled ones would then delay the others, for memory that they share.

**Tests.** `TestScansOfOneTokenExpireNoCursorOfAnother`. Watches [no longer assemble a value](../http-api/watches-of-large-values-exhaust-memory.md), which replaced that cache and its test.

**Cost.** A cursor no longer works under another token's name.
