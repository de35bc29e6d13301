# Large HTTP responses were outside the memory budget

Found by a model that followed what a caller controls through each route.

The manual said that responses are streamed and need no memory. But a compressed value was decoded whole for each reader, up to 16 MiB, and history, lists and pages of keys were built whole. Each stayed for as long as its client read.

**Fix.** A compressed value over 64 KiB is reserved before it is decoded. History and pages of keys reserve from their limits before they are built, and any other large response to a `GET` before it is sent.
As in the other protocols, a client that pauses such a response for 1 s while another waits is disconnected.

In the Redis protocol, thousands of `DBSIZE` or `KEYS` in one pipeline shared a read, and so outlasted their token. Each now checks it.

**Tests.** `TestLargeResponseHoldsItsMemoryInTheBudget`, `TestScansOfAnOpenReadEndWithTheToken`. No node was driven out of memory this way.

**Cost.** These requests can now wait for memory, or get `overloaded`.

## Reads that this missed

An independent tester (a model) ran a node out of memory at 3 GiB with a read-only token and 100 to 400 clients, in five ways: etcd's `RangeStream`, a `Txn` with one range,
the rollback preview with and without `changes`, and a scan with `versions=true`.

**Cause.** Each decoded a value or copied an undo record first, and waited for memory afterwards or never. So each of up to 2,048 waiters held its copies. The preview also reserved only
for the count of its entries, and encoded both values of a change whole.

**Fix.** A view can ask before it decodes or copies a value, and `Read.MeterMemory` turns that into a reservation. So the code that reads kept versions needs no knowledge of the budget.
History, pages of keys, `GET /v1/ruleset`, `ruleset/check` and a rollback to an unkept index had the same fault, and use it too. The preview reserves the bytes that it restores and streams
its changes. `RangeStream` reserves each message before it builds it. Redis's `TTL` no longer decodes the value.

**Result.** The five cases peaked at 0.4 to 1.1 GiB.

**Tests.** `TestRefusedReadCopiesNoLargeValue`, `TestRollbackPreviewReservesTheValuesThatItRestores` and `TestRefusedReadDecodesNoLargeValue`.

**Cost.** These reads can wait for memory, or get `overloaded`. Undo records over 64 KiB count for the whole request, even once they are garbage, so such reads of a rule set with hundreds of
megabytes of large values run one at a time. One token can have about 180 large `RangeStream`s at once.

**A fault of that fix.** etcd's evaluation decoded every value that it visited, which now took memory. So a delete of one key with a compressed value of 130 KB committed,
and then waited behind imports to count it. Another tester (a model) found that. The evaluation now decodes only a value that it returns, copies or compares
(`TestWriteThatReturnsNoValueReservesNone`).

That tester also found that 32 `RangeStream`s over values of rising size waited for each other, since each kept its reservation while it asked for a larger one.
A stream now sends what it has and releases its memory first (`TestRangeStreamHoldsNoMemoryWhileItWaits`). Concurrent `Range`s, and reads of kept versions, still grow in place:
if together they outgrow the last tier, some wait 10 s and get `overloaded`.
