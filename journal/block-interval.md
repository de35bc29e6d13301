# Longer blocks while a site is short of CPU

## Problem

With [leaves](leaves.md), the median slow host was still 35% busy, and one that lost 60% of its core was at the edge of saturation. A profile of the whole host had no large item left. In percent of
one core, at the mean of three hosts: the benchmark's reader and observer 8.6, the network tunnel 5.1, the kernel's memory management 3.3, and Epilog 12.6. Of that, reads were 3.4, applying 2.8, receiving 2.8, and the scheduler and the watch about 1 each.

Much of this is paid for each block, 50 times a second: a signature check, a write, a view, a watch line, and the wake-ups of three processes. Parity is too. A block of 8 shards needs 5 more at 5% loss, and one of 16 needs 6.

## Options

Slow-hosts runs on the same hosts, one each. Latencies are publish-to-fleet in ms, and CPU is the whole host's.

| Interval | Steal window p50 / p99 | One-key p99 beside a rule set | Burst p99 | CPU: hosts without an episode; the slow ones between theirs | Epilog's cores | Bytes received per log byte |
|---|---|---|---|---|---|---|
| 20 ms | 188 / 1,169 | 620 | 468 | 43%; 37% | 0.143 | 1.53 |
| 32 ms, otherwise the same build | 198 / 508 | 380 | 275 | 41%; 32% | 0.126 | 1.43 |
| 20 ms, with stable roles | 182 / 617 | 266 | 243 | 43%; 33% | 0.138 | 1.54 |
| **20 to 40 ms by the least spare CPU,** and faster choice of feeders | 197 / 523 | 252 | 294 | 37%; 31% | 0.118 | 1.39 |
| Nearly that build again | 199 / 335 | 268 | 269 | 39%; 31% | 0.123 | 1.39 |

The last two rows show how much one run's p99 varies. The CPU figures vary far less, and the decision rests on them.

## Decision

The interval grows to twice its length as the least spare CPU that any site reports falls from 0.7 to 0.4 cores. That saves 4 to 6 points of a core, and costs 15 ms at the median.
A fleet with ample CPU keeps 20 ms and its latency.

The factor multiplies the interval that the fleet would have anyway. A fixed 40 ms for any busy site would make a sequential writer to a small local cluster 40 times slower whenever its machine is busy.

**This gives up the goal of 200 ms on one-core hosts, knowingly.** With a leaf's hop and these blocks, the median alone is about 195 ms. But on 900 such hosts the p99 is set by whichever one is saturated,
where a point of CPU is worth far more than 15 ms. [Shorter blocks](early-commit.md) had raised the p99 for the same reason, and I should have tried the opposite direction first.
