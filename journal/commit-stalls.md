# Commit stalls in the local profile

In all six runs of [baseline-comparison.md](baseline-comparison.md), commits stalled for 179 to 1,400 ms without an election.

**The cause was dirty-page writeback.** A voter synced its store every second, but a replica left its log to the kernel. The
logs of 60 replicas accumulated until the kernel's dirty-page threshold, and the burst of writeback then delayed Raft's syncs on
the same disk. The shorter runs of that entry did not stall, which is consistent with a threshold that they did not reach.

| Commit | Change |
|---|---|
| `b920e2f` | A voter logs a write to the Raft log that takes over 100 ms. The mean in the metrics had hidden them |
| `308ee04` | A replica syncs its log every second, so writeback is steady |

The measurements of that diagnosis were not kept. This entry is written from the two commits, and gives no figure for the gain.

## That did not end them

In [the release comparison](release-comparison.md), commits still stalled for 197, 548 and 298 ms. Delta files are never synced, and those of 65
nodes add 140 MB of dirty pages a second. At the baseline, dirty memory rose to 11 GB and was then written within 20 s.

Commit 8d7f6c6 started the delta's writeback with each sync of the log. Dirty memory then stayed under 340 MB.

| | Without | With |
|---|---|---|
| 55 s, too short to reach the threshold: publish-to-fleet p99, alternately | 190, 197, 183 ms | 202, 211, 189 ms |
| Durable writes/s over HTTP, in the same runs | 53,720, 46,230, 54,968 | 48,949, 50,620, 52,042 |
| Their p99 | 28, 33, 33 ms | 51, 43, 43 ms |
| 90 s: longest write gap, on different guests | 197, 548, 298 ms | 272, 260, 40 ms |
| Ratio to etcd for `http`, `http-txn`, `resp` and `etcd`, an hour apart | 2.2, 1.8, 2.5, 2.2 | 2.2, 1.6, 2.1, 2.0 |

So bursts are not the whole cause: one virtual disk that takes a steady 180 MB/s also stalls. The cost was clear and the gain was not, and
0c3e327 removes it. On their own hosts, voters had a commit p99 of 95 ms over [ten minutes](full-fleet-second-run.md), and the longest write gap in
[45 minutes](reports/full-data-outage-second.txt) with no spare voter was 677 ms.
