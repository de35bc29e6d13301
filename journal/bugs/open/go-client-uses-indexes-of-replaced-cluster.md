# A new cluster accepts a condition on an index of the old one

**Found by** an independent tester (a model). **Not fixed yet.**

- Promise: the condition passes for a value that the client never read) (one scan, two states. `ETag` has the cluster's ID for exactly this reason.
- Steps: with the Go client, (a) `Get`, or (b) the first `ScanPage`. Replace the cluster by one from another `init`, loaded in the same order. Then (a) `Txn` with the `ModIndex` that was read, or (b) any `Get` (as from another goroutine), and the next page.
- Expected: `HistoryMismatch`. Got: (a) the write commits over the new cluster's value; (b) the scan returns `old old new new` without an error.
- Repeats: 2 of 2; the control passes.
- Cause: (a) `buildRequest` (client/attempt.go) sends `Epilog-Cluster` only for `kindRead`, and `exchange.checkCluster` (internal/api/http/read.go) checks it only beside `min_index`. (b) `encodeCursor` (api/http/scan.go) has no cluster ID, and each page takes the client's present `ClusterID`. A plain HTTP client's cursor has no protection at all.
- Elsewhere, by reading: `unchanged_since`, `rollback_to` an index, a rollout's `id`, `index=N`, and `from_index` without `min_index`. The manual's `mirrorRoutes` watches the new cluster from the old scan's index if another call gets the mismatch between its two loops.
- Untried fix: refuse any request whose `Epilog-Cluster` differs; send it with every call that names an index; put the ID in the cursor and in `Page`.

**Test.** The reproducer `go-client-uses-indexes-of-replaced-cluster`, which is expected to fail.
