# Durable writes per second against etcd

The requirement is twice etcd's rate with five voters on one host, and the goal five times. **Epilog reaches 1.9 to 2.0 times over
HTTP, 2.4 over RESP and 1.5 over etcd's own protocol.**

    epilog-bench throughput --duration 5s [--protocol resp|etcd]
    epilog-peers throughput --duration 5s --system etcd

There are 500 writers, each with one put of 700 bytes in flight. The host is an otherwise idle 32-core AMD EPYC virtual
machine, where a synced write takes 0.25 ms. Runs alternate. Only the HTTP writes carry request IDs.

| | Writes/s | p99, ms | Cores: servers, generator |
|---|---|---|---|
| etcd | 23,260, 24,033, 23,792 | 39-43 | 9.3, 1.6 |
| Epilog, HTTP | 43,306, 44,339, 46,215 | 28-30 | 11.9, 6.4 |
| Epilog, RESP | 58,800, 55,781, 56,823 | 21-25 | 9.5, 4.0 |
| Epilog, etcd protocol on one connection | 36,715, 36,504, 37,484 | 28 | 7.1, 2.2 |

The last row was taken with the reply goroutine described below.

At `d633af8`, where HTTP is measured with `PUT` and a cheaper generator. The machine was not idle in the third round:

| | Writes/s | Ratio of medians |
|---|---|---|
| etcd | 23,898, 24,196, 21,374 | |
| `http` | 41,883, 45,965, 37,227 | 1.8 |
| `http-txn` | 39,008, 41,745, 33,309 | 1.6 |
| `resp` | 55,549, 57,025, 33,085 | 2.3 |
| `etcd` | 35,209, 33,846, 29,705 | 1.4 |

## Changes

Each line is over HTTP, and adds to the one above. The two tables are from different machines of the same kind.

| Change | Writes/s | Decision |
|---|---|---|
| Start; etcd had 22,802, 22,630, 23,127 | 41,706, 36,744, 43,890 | |
| No shared lock in a write but the queue's; reuse of zstd coders | 45,236, 45,405, 44,327 | Kept. Each write had taken Raft's mutex to find the leader, and selected twice on the shared stop channel. The two were not timed apart |
| 256 MiB of heap headroom on voters | 44,917, 46,120, 47,590 | Removed by "Leave a voter's collector at its default": 2% is not worth the memory |

| Change | Writes/s | Server cores | Decision |
|---|---|---|---|
| Start | 41,178, 44,149, 45,925 | 12.2-13.2 | |
| Blocks 2 ms apart, not 0.5, while one is uncommitted | 43,306, 44,339, 46,215 | 11.6-12.3 | Kept for the 8% less CPU per write |
| A goroutine that sends replies while the next block is sealed | 42,479, 46,635, 45,486 | 11.6-12.1 | Removed by "Send replies from the sequencer's loop again" |

A RESP write also scanned for restore records, 6% of the leader's profile, because they were not cached for a preloaded store.

## What limits it

Single runs beside the third line of the first table:

| Variant | Writes/s | Conclusion |
|---|---|---|
| Data in memory (`--temp-dir /dev/shm`) | 52,091 | Not the disk |
| 2,000 writers | 48,270 | Not the commit's latency |
| `GOMAXPROCS=8` for every process | 52,052, on 26% less CPU | Six processes with 32 threads each waste CPU looking for work |

The leader uses 9 cores, 195 µs per write, and the generator 145 µs. Of the leader's share, 27% is `net/http` with its system
calls, 24% the Go scheduler, 20% the handler (8% JSON), 7% the sequencer's loop and 4% apply. The loop is the one serial stage
that I could identify: at 14 µs per write, of which 10 seal the block, it allows about 70,000 writes/s. Five times etcd would
need both compression outside that loop and a cheaper server than `net/http`. Neither was built, since the reference load is
2,000 transactions/s.

Blocks of 48 KiB, and reading a small body whole instead of streaming it, were tried only on a busy machine. The noise there
exceeded any difference, so neither was kept.
