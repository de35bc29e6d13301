# Large HTTP responses were outside the memory budget

Found by a model that followed what a caller controls through each route.

The manual said that responses are streamed and need no memory. But a compressed value was decoded whole for each reader, up to 16 MiB, and history, lists and pages of keys were built whole. Each stayed for as long as its client read.

**Fix.** A compressed value over 64 KiB is reserved before it is decoded. History and pages of keys reserve from their limits before they are built, and any other large response to a `GET` before it is sent.
As in the other protocols, a client that pauses such a response for 1 s while another waits is disconnected.

In the Redis protocol, thousands of `DBSIZE` or `KEYS` in one pipeline shared a read, and so outlasted their token. Each now checks it.

**Tests.** `TestLargeResponseHoldsItsMemoryInTheBudget`, `TestScansOfAnOpenReadEndWithTheToken`. No node was driven out of memory this way.

**Cost.** These requests can now wait for memory, or get `overloaded`.
