# Election timing

## Problem

The write gap after a leader's death must stay under 1 s across regions, with no election in ten minutes at 20% loss.
A failover costs the detection timeout plus four round trips (pre-vote, vote, empty entry, first block). The library
draws its timeout from `crypto/rand`, which a seeded simulator cannot replay.

## Decision

Only the leader's `RawNode` is ticked. `Core` runs the election timer, the pre-vote lease and the quorum check.
Heartbeats and votes travel as two datagram copies, so they never wait behind entries.

Write gap in virtual time, 300 seeds, each voter as the failed leader in turn, round trips of 20 to 140 ms
(`BenchmarkFailover`; the transport is a model):

| Timeout | Loss | p50 | p99 | Maximum |
|---|---|---|---|---|
| 400 ms + a pseudo-random 0-400 ms per term | 5% | 780 ms | 2,640 ms | 5,990 ms |
| 400 ms + 100 ms per rank (chosen) | 0% | 690 ms | 710 ms | 720 ms |
| | 5% | 690 ms | 750 ms | 780 ms |
| | 20% | 710 ms | 1,200 ms | 1,260 ms |

Voters rank themselves by preferred region, then by the round trip to a majority that excludes the leader. The random
variant shares the backoff of 400 ms per failed term, which makes its tail longer than the library's own would be.
At 20% loss the tail misses the 1 s target.

With `Runner` on the real transport over an in-memory network in virtual time (20, 60, 80 and 140 ms from the leader),
60 failovers at 5% loss took 690 to 792 ms, median 736. Two runs of ten minutes at 20% loss had no election; a third was
cut off by the wall-clock limit of the command.

## CPU starvation

A descheduled process cannot tell its own delay from a peer's failure. Each voter adds four times its longest recent
tick delay to its timeouts. With a random voter paused for up to 700 ms twice per second (`BenchmarkStarvedHost`, three
seeds), ten minutes had 73 elections on average without this margin and none with it. An earlier round-trip matrix gave
74 and 0.3. The cost is up to 2 s more failover time on such a host.

## Stepping down

The library has no call for it. Two injected quorum checks would work, except for a single voter. `Core` instead steps a
message of the next term. As a result a term has at most one period of accepting blocks, also after a failed transfer,
so the sequencer never resumes a term, and open stagings are always aborted.

## Commit path

Five voters in one process, loopback UDP, one shared virtual disk, 6 cores of a busy 32-core AMD EPYC host, one run
(`BenchmarkCommit`, incompressible values):

| Block | In flight | Result |
|---|---|---|
| 300 B | 1 | p50 0.77 ms, p99 1.35 ms |
| 16 KiB | 1 | p50 1.46 ms, p99 2.63 ms |
| 16 KiB | 64 | 4,700 blocks/s, 77 MB/s |

That is 1-2% of the 60 ms round trip to a majority, so it was not optimized further. This disk syncs in well under a
millisecond; a slower one adds its sync time.
