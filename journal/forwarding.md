# One search for the leader, shared by all waiting requests

## Problem

Three faults had one cause: each request looked for the leader by itself, and only along the node's own route.

- With 3,000 writes waiting and no leader, a voter used 1.9 cores. Each write polled every 20 ms, through Raft's mutex.
- Writes to a dead leader became overdue, which the backlog detector read as congestion, so clients got `overloaded`.
- A voter whose link to the leader was broken said that a majority was down.

## Options

| Option | Verdict |
|---|---|
| Notify waiters when the route changes | Fixes the polling only. A known route to a deposed leader still needs retries, and a broken link never changes a replica's route |
| Retry each write through a random voter | Fixes the link, but multiplies the traffic of an outage by the number of writes |
| **One goroutine probes for a path while any request has failed or is slow** | Built. It probes the route, then the paths in use, then every voter as a relay. Requests sleep until a probe succeeds or the route changes |

A changed route wakes the requests without a probe, so a failover costs no extra round trip. The paths in use come before
other relays because a change of path repeats every slow call, and a race among relays would starve a large transaction.
A detour expires after 3 s without a successful probe: a cached path to a leader that died an hour later would turn a
definite refusal into an unknown outcome.

## Result

Three voters and a replica on one machine, one run each.

| | Before | After |
|---|---|---|
| Cores of a voter with 3,000 writes waiting and no majority | 1.90 | 0.08 |
| Write at a voter that cannot reach the leader | `no_quorum` | Commits (`broken-link` scenario) |

## Memory of a forwarding replica

A 240 MiB transaction took the replica to 1,440 MiB of anonymous memory, and one of a million 230-byte values after it to 1,768.

**A wrong guess:** that the encoder's buffer was too small and was copied when it grew. With an exact bound the peaks were
1,444 and 1,774 MiB. The live heap is the decoded request, its encoding and the staged fragments; the collector's default
then lets as much garbage again pile up while the replica applies the transaction.

The server now lowers the collector's percentage as the live heap grows, so that garbage stays near 128 MiB or a quarter of the heap.
The peaks are 923 and 1,020 MiB, and the transactions took 19.7 and 14.1 s instead of 20.1 and 12.9. That also covers the leader and every
other large request. An embedded replica leaves its host's collector alone. Not done: making the decoded request alias its
encoding would save another 240 MiB, but changes a request that the caller owns.
