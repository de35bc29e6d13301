# The latency budget, and the leader's part of it

## From the send to the last replica

Medians in ms on one-core hosts at 5% loss, with the writer and the leader in us-east and the last replica in singapore. The commit and the
total are from one run with 153 replicas, and the spread from [one with 18](admission-feedback.md). Rows marked \* are differences or follow
from the settings.

| Step | Physical floor | Median | |
|---|---|---|---|
| Inside the load generator | 0 | 0.5 | p99 3.4 |
| Waiting for the next block\* | 0 | 10 | Up to 20 |
| A us-west voter holds a majority's acknowledgements\* | 40 | 40 | |
| Sealing, two syncs, and the voters' and hosts' processing\* | 0 | 11 | The commit's 81.5 ms, less the rows above it and its round trip of 60. Its p99 is 98 |
| From that voter to the last of 16 replicas | 85 | 102 | p99 118. It includes a relay's hop of 10 |
| The last of 150 instead of 16\* | 0 | 12 | |
| **Total** | **125** | **176** | p99 365, nearly all of it at one host |

The leader's part is the block interval and the processing: 21 ms at the median and 38 at p99. The rest of the tail is at the slowest replica.

## What was tried in that part

**Shorter blocks** would save 5 ms at the median, but [raised the p99](early-commit.md) by 11 ms when they were measured, because each block
costs the slowest host CPU time. The interval stays 20 ms.

**Request IDs.** A random ID took 17 bytes of each transaction, 14-17% of the log. The Go client and the forwarding nodes now use a random prefix
and a counter, which compress to under 4 bytes. The format did not change. The prefix is renewed every second of wall time, so two copies of a
virtual machine do not continue one counter. The benchmark used to send short IDs of its own and now sends these, so its figures hide no cost.
A client that makes up random IDs still pays for them.

**The witness's sync** was overlapped with the next sync of the WAL in 023a070, and that was removed in the next commit. Six alternating runs of
`epilog-bench throughput` on an otherwise idle 32-core guest gave medians of 35,850 writes/s before and 37,700 after, with ranges of 33,500-40,700
and 28,000-40,300. Runs in which the guest waited equally long for its host differed by under 3%, either way. The voters are bound by CPU. Syncing
both files at once is not safe: after a power loss the witness could be ahead of the log, which is what a rollback looks like.

An earlier comparison gave only 1.5 to 2 times etcd's rate, while the store still encoded each value as it was applied and the guest waited for its host. At 95268b9, three
alternating runs gave 48,178, 55,179 and 52,680 writes/s. etcd had 22,712, 21,622 and 22,610, and the first release 54,138, 58,358 and 58,970. That is 2.3 times etcd,
and 10% below the first release.

## Where the leader runs

After a failover the leader stayed at the second us-east voter, 20 ms from the writer. A leader now counts writes by the node that took
them, and transfers to a voter that would have made them faster for 15 s. In a local run the leadership returned about 35 s after the voter's restart,
with a write gap of 174 ms. The commit's median went from 119 to 90 ms.

Round trips to a majority are rounded to 20 ms, so across regions the gain must be 30 ms. Within a region that difference can only count against
a move of 10 ms. A requested transfer is marked in its Raft message, since the new leader could not otherwise tell it from a graceful stop. We built the move
across regions first, and then found that `epilog init` always sets a preferred region. It applies only where an operator removes that setting.

## The write gap

A leader kill costs the 400 ms timeout and four round trips of 60 ms, and then a site must hear of the new leader. We measured 742 ms on real hosts under
overload. **The goal of 500 ms is missed.** It needs a timeout under 200 ms at these round trips, which a pause of the leader's process or a burst of loss would
exceed. That was not tried.

With 3,000 single puts/s on a versioned prefix and round trips of about 5 ms, the gap was 440 to 467 ms in three runs of the `backlog` scenario on an idle guest.
That scenario and `overload` both failed on a machine whose load average was over 140, and which stalled the test for 1.3 and 2.3 s. Ten minutes at 20% loss
had no election (`TestRunnerOnLossyWAN`, in virtual time).

The `member-changes` scenario reports gaps of 6.1 to 6.7 s, and once reported 7.9. We looked for a fault in the member changes, and there is none. Its last step keeps
every node down for 5 s, and writes resumed 1.5 s after their restart.

## The local profile

Its 65 nodes shared one disk, whose stalls [set the p99](commit-stalls.md). Real hosts share none, so `epilog-bench local` now keeps the data in memory. With six
replicas, the steady p50 / p99 / maximum were 133 / 142 / 150 ms. The figures omit the voters' syncs, and a machine without idle cores still adds to them: 164 / 209 / 240 ms
with 12 replicas at a load average of 100.
