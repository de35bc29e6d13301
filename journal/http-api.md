# The HTTP API: large bodies, cursors and history

All figures come from a shared 32-core virtual machine with a load average between 17 and 83, so they understate an idle
host. Cluster figures use `epilog dev --replicas 1` and `go run ./journal/experiments/http`.

## The service layer

`BenchmarkRead`, one core, one run: the store's own lookup took 77 ns; through the service 118 ns anonymously, 132 ns with a
token and 191 ns with `min_index` and `max_staleness`. None allocates. A token is looked up again only when the index has
changed, which makes revocation immediate without a lookup per read.

## A transaction of 1M operations

`BenchmarkDecodeTxn`, 104 MB of JSON:

| Decoder | Time | Allocated |
|---|---|---|
| `encoding/json` into structs | 1.2-2.1 s | 685 MB |
| Streaming tokens, slice grown by doubling | 1.2-1.7 s | 424 MB |
| The same, slice sized from the first 1,024 operations, values copied once (changed together, lower host load) | 0.59-0.66 s | 296 MB |

Wrong guess: that reflection was the cost. A third of the second row was growing the slice. Streaming matters anyway: a limit
is reported when it is passed, and the body is never held whole.

## Memory budget

One FIFO budget would queue a one-key change behind a 256 MiB import, so there are three, by body size. With 100 concurrent
puts of 16 MiB at one replica, all succeeded, and small puts meanwhile took 5 ms (median; 254 ms at most). That replica peaked
at 1,070 MB resident, mapped files included, against 845-918 MB on followers that only applied the data.

## Cursors

A cursor is an index and a key, so any node can continue a scan. A table of pinned views was written and deleted again: the
store already retains recently used past views.

## History

The log has no index by key. The first version searched until it had `limit` entries; behind 1.7 GB of large transactions it
outlasted the client's 30 s timeout and never answered. A page now ends after about 2 s and names where to continue. The total
cost is unchanged: three transactions of 1M operations take 2.6 s. The 1.7 GB case was not run again.

## Endpoints

Medians through the Go client, at a replica, with 1M keys:

| Request | Time | Request | Time |
|---|---|---|---|
| Get; at a past index; match | 0.4 ms | Put | 3.0 ms |
| Linearizable get | 1.4 ms | Put of 16 MiB, incompressible | 0.9 s |
| Read of 100 keys | 1.0 ms | Transaction of 100 | 4.7 ms |
| Scan of 100 keys | 0.7 ms | Transaction of 10,000 | 53 ms |
| Scan of 1M keys | 1.5 s | Transaction of 1M | 6.6 s |
| Get of 16 MiB | 21 ms | Put until 10,000 watchers have it | 163 ms |

Gets reached 99,000/s on 64 connections. Puts on 500 connections reached 35,000/s at the leader and 27,000/s through a replica
(one run, load average 64), and 16,000/s with the whole cluster and the load on six shared cores. That misses the aim of several
times 20,000/s. The leader's profile is flat: system calls 22%, the handler with everything under it 24%, and most of the rest
in `net/http`, the scheduler and replication. A large gain would need an HTTP server other than `net/http`, which was not tried.
