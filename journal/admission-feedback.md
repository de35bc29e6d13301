# Admission that follows the fleet's lag

## Problem

The leader admitted a fixed 3.5 MB/s of log and staged at 2.1. Both were guesses about hardware, and both were wrong. On 67 one-core
hosts, an incompressible burst of 2.2 MB/s was accepted whole and left the fleet 31 s behind. On the same hosts an incompressible 7 MB
rule set took 5.8 s, of which 5 were the fixed pace, while the fleet had room. [The design page](../docs/design/admission.md) describes
what replaced them.

## How to measure the lag

| Option | Verdict |
|---|---|
| The replica's staleness bound | It includes probe intervals and depends on the overlay |
| The replica subtracts its own minimum delay, as LEDBAT does | A standing queue becomes the new minimum, and block time may slew by 10% against the replica's clock |
| Every replica reports to the leader | 20,000 packets/s and 10,000 sessions at the largest fleet |
| The maximum spreads by gossip | Logarithmic in rounds, so several times slower than the queue that it should stop |
| **Report a log time, take the minimum up a tree, and subtract at the leader** | Chosen. Only the leader's clock is involved, and no traffic grows with the fleet |

A tree of single nodes would lose a subtree for the seconds that SWIM needs to declare a death, so each node has two parents. A report
that is sent on each applied block looked cheaper than a timer, but a replica that is stalled by overload applies nothing and would
look healthy.

## The controller

Figures are from the model in `internal/leader/pacing`: 130 ms each way, and one replica that applies 2.3 times the rated load, which
is little above the floor. Each cell is the longest time from a commit to that replica: in the first 15 s, then in the next 5 minutes.
Each row adds to the one above.

| Offered, times the rated load | 3 | 6.9 | 100 |
|---|---|---|---|
| Limits fall with the reported queue delay | 1.14 s; 1.15 s | 2.2 s; 1.69 s | 4.88 s; 3.56 s |
| They fall with the predicted delay, and a queue removes the margin for growth | 1.04 s; 0.63 s | 1.69 s; 0.79 s | 3.51 s; 1.97 s |
| The burst allowance no longer grows as the limit falls, and the limit falls faster | 0.80 s; 0.45 s | 1.31 s; 0.44 s | 3.98 s; 2.48 s |
| Only a rate that has lasted 300 ms is evidence, and growth is bounded | 0.80 s; 0.45 s | 1.09 s; 0.44 s | 1.61 s; 0.44 s |

- The first version oscillated, because a delay is reported when a block leaves the queue, half a second and more after it entered.
- The admitted burst itself looked like evidence. The replica had not yet shown its queue, so the estimate jumped from 3.5 to 13
  just when it should have fallen. We first blamed the burst allowance, which is the third row.
- Reducing the margin as soon as a queue starts, with reports at each 25 ms instead of 40, cut the queue behind an incompressible rule set
  from 440-520 ms to 310-390 ms, for replicas of 3 to 4.5. It costs a fast fleet nothing.
- A lower first estimate (3.1) and margin (0.35) together cut another 70-80 ms from that queue, and slowed the first rule set on a
  fast fleet by a fifth. They were not kept.
- The first test ran real blocks through the sequencer and took 130 s. The model takes 0.3 s.

**A wrong guess about cost.** We first weighed a compressed byte as 1 µs of the rated load, a plain byte as 1/8 and a key as 15, fitted
to four windows of the old store. That put the floor for an incompressible burst at 1.4 MB/s. On 153 one-core replicas the slowest host had
2-5% idle time at that rate, so its queue never drained: 73% of the burst was accepted, with a p99 of 2.05 s. Packets cost these hosts more
than bytes do, so the weights are now 1.4, 1/16 and 15.

## On real hosts

One run of 6482325: five voters and 18 one-core replicas with reads, 16 of them in singapore, 400,000 keys and 5% loss. **The writer's record
was lost in the copy from its host, so the run has no verdict.** The figures come from the other 22 nodes' records, which hold no wrong answer and
equal final digests. They count from the first of four voters to apply a commit until the last replica does. Add about 60 ms for
the time from the send.

| Window | Accepted | p50 / p99 / maximum, ms |
|---|---|---|
| Steady | All | 102 / 118 / 142 |
| Two 7 MB rule sets | All | 102 / 419 / 475 |
| The same, incompressible | All | 110 / 628 / 673 |
| 30,000 small changes/s | All | 107 / 183 / 204 |
| The same, incompressible | 89% | 218 / 628 / 660 |
| Ten times the rated load | 33% | 238 / 707 / 741 |
| The same, incompressible | 18% | 290 / 635 / 756 |
| A leader kill, with a write gap of 742 ms | | 486 / 1,011 / 1,038 |

The generator could not send ten times the rated load from its four cores, so that load was lower and lasted into the leader kill.

These hosts apply about three times the rated load. A rule set is 3.1 seconds of that load, so it needs 1.5 s beside the other writes
however it is staged, and staging faster only builds a queue. **One-key writes beside it miss the goal of 300 ms here.** The leader cannot know a
capacity without exceeding it. Idle CPU time in the reports would tell it in advance, but not of a full link or a container's quota. That was not built.

### In the small-hosts profile

One run with 67 replicas and the full data. Times are from the send, and for the last two rows from the acknowledgement.

| Window | Accepted | p99, ms | Rule sets |
|---|---|---|---|
| 30,000 small changes/s, in two windows | All | 288; 447 | |
| The same, incompressible | 79% | 993 | |
| Four 7 MB rule sets, in two windows | All | 521; 615 | 1.6 to 2.0 s |
| Two incompressible ones | All | 835 | **6.6 and 10.8 s** |
| Ten times the rated load | 63% | 986, at most 1,190 | |
| The same, incompressible | 18% | 851, at most 1,125 | |

The burst puts the slowest host's capacity near 2.7, at which an incompressible rule set needs 6.1 s in the model. **That misses the target of 3 s, and is slower
than the fixed pace's 5.8 s.** We suspected that other hosts' stalls kept the estimate low in the slower of the two. In the model, stalls of 400 ms cost at most a
tenth, and a least margin of 0.15 gained little, so nothing was changed and the 10.8 s are unexplained.

**The run failed, because of the benchmark.** Its writer fell up to 27 s behind in the overload, and never sent the last two windows' writes. So its overload was
lower and longer than planned. The writer now skips, and counts, what it cannot send in time above the rated load.

## On one machine

Six replicas, one of which runs for 8 ms in every 100, and five times the rated load, incompressible. The leader accepted 32%. The latest
commit arrived 1.2 s after its acknowledgement, and the run passed.

An earlier run failed as the design says it must. Its starved replica had 5 ms in every 100, and 2 ms blocks that needed 0.4 cores, so it
could not apply even the rated load. It left the live log and was 20 s late. That showed another fault: the block interval grew only with the
roster, although a site's cost for each block does not. With a third of the commit latency as the least interval (a quarter at first), and
the new overlay and store, those replicas went from 0.41 to 0.12 cores.

With 12 replicas that have room, on a busy machine, rule sets took 1.4 to 1.6 s, and one-key writes beside them had a p99 of 279 ms. With
six, the first took 1.2 s and the second 0.76 s, because the estimate was still high from the first.
