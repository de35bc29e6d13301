# Leaves: a slow host takes the log from two peers

## Problem

On 901 one-core hosts the steady p99 was 1,845 ms, and whichever host was losing CPU at the moment set it. The median host was 47% busy at the rated load,
so a host that lost 60% of its core saturated and fell seconds behind.

The slow-hosts profile repeats that: 60 replicas in singapore, of which 16 lose 60% of their core for 8 s at a time. These were its first runs, of ca4a3d0 and prototypes, one each,
on the same hosts. The first three columns are for the same nine hosts, and the others are the fleet's publish-to-fleet p99 in ms.

| | Change | Busy before | Added delay: median; worst | Read p99 | Steal window | Beside a rule set; the set | Burst | Incompressible; accepted |
|---|---|---|---|---|---|---|---|---|
| A | None | 45% | 350; 5,813 | 262 | 5,450 | 1,700; 3.7 s | 871 | 1,804; 64% |
| B | Stop relaying at 20 ms of inbound delay, not 600 | 46% | 862; 5,809 | 1,483 | 5,267 | 1,321; 3.3 s | 719 | 1,002; 64% |
| C | The nine never relay | 40% | 273; 4,649 | 185 | 4,337 | 1,692; 3.5 s | 501 | 2,014; 61% |
| D | The nine take every stripe from the voters | 34% | 115; 612 | 28 | 1,480 | 848; 3.5 s | 530 | 1,390; 68% |
| E | Unsplit blocks, prefetch, a checkpoint that pauses, `GOMAXPROCS=1` | 45% | 454; 2,350 | 1,923 | 2,072 | 639; 2.4 s | 336 | 1,133; 88% |
| F | The first three of those, idle-priority maintenance, staging at 1.7 times the rated load | 41% | 218; 4,337 | 85 | 3,766 | 296; 4.5 s | 630 | 984; 75% |
| G | D and F, with only the nine stolen from. Two hosts were lost, so it FAILED | | | | 781 | 314; 4.4 s | 240 | 959; 85% |

Reacting sooner did not help (B), and not relaying was not enough (C). Receiving from few senders was (D), but voters cannot feed hundreds of hosts.

## What a packet costs

`experiments/bursts` ran on 49 such hosts with 5% loss and a round trip of 20 ms. Each sent and received 600 packets of 1,400 bytes a second, the rated log with parity, for 7 s in each pattern.
Cells are the whole host's CPU use in percent. An idle host used 2.

| Peers × packets in a burst | Median host | Slowest host | Reads of the socket a second |
|---|---|---|---|
| 48 × 1, the mesh of relays; first and last | 16.9; 15.7 | 38.9; 37.6 | 545 |
| 12 × 1 | 25.3 | 43.7 | 550 |
| 48 × 3 | 11.3 | 27.9 | 330 |
| 4 × 3 | 14.9 | 34.7 | 300 |
| 2 × 6 | 11.4 | 27.4 | 215 |
| 1 × 12 | 9.6 | 19.6 | 200 |
| 1 × 24, with segmentation offload | 9.0 | 12.9 | 200 |

Segmentation offload changed no pattern by more than 0.6 at the median, because these hosts' tunnel takes packets one by one. I had expected it to be the main gain, and did not build it.
The cost follows wake-ups on both sides, and a slow host pays 2.3 times the median for them. So the slowest hosts should have the fewest.

## Options

| Option | Decision |
|---|---|
| **The slower half of a group takes each block in two bursts from the faster half** | Kept |
| One feeder | 1.8% of a core cheaper for sender and receiver together. But a leaf could not tell a dead feeder from a quiet log, and a replica is killed every 10 s. With two, the other half shows the gap at once. Not built |
| Every member relays runs of three shards | Would save each host 5 of its 14%, and the slowest 11 of 36, where a leaf sends nothing at all. It changes which stripe a shard belongs to, so a fleet could not roll. Not built |
| A tree of whole blocks | [Measured before](shard-relay.md): four hops, and worse in every burst |

A feeder waits until it has verified a block, and computes the leaf's shards from it. So a leaf depends on no single stripe, and hears nothing of the changes among relays. The only change on the wire is an optional byte.

## Results

Slow-hosts runs on one set of hosts, one each, in this order. Latencies are publish-to-fleet p99 in ms. Runs of one build differ by up to 200 ms in the steal window, so only larger differences count.

| Build | Steal window | Later than 3 s | Its read p99 | Beside a rule set | Burst | Incompressible; accepted | CPU: others; slow hosts |
|---|---|---|---|---|---|---|---|
| No leaves; prefetch and low-priority maintenance | 5,566 | 66,269 | 882 | 954 | 505 | 3,410; 59% | 47%; 43% |
| **Leaves, and nothing else** | **624** | **0** | 16 | 1,770 | 560 | 1,874; 62% | 44%; 35% |
| No leaves; pacing by spare CPU and reused memory | 5,974 | 38,700 | 809 | 433 | 938 | 466; 53% | 48%; 43% |
| Leaves with stable roles, and those two | 617 | 0 | 9.7 | 266 | 243 | 670; 63% | 43%; 33% |
| And [longer blocks](block-interval.md), twice | 523; 335 | 0 | 6.9; 7.5 | 252; 268 | 294; 269 | 886; 79%, 627; 83% | 37%; 31%, 39%; 31% |
| That, with two consecutive stripes for each relay | 327 | 0 | 5.8 | 293 | 422 | 745; 72% | 37%; 29% |
| Or with no forwarding after one sample without spare | 317 | 0 | 7.5 | 281 | 504 | 632; 88% | 35%; 30% |
| Leaves with spare also rejoin the mesh in a burst | 331 | 0 | 6.9 | 262 | 319 | 717; 84% | 35%; 29% |
| **The release candidate,** 23617d2, with the same gossip | 538 | 0 | 8.2 | 572 | 379 | 978; 73% | 38%; 30% |
| Longer blocks; 16 other hosts lose 40% for a minute | 248 | 0 | 5.3 | 232 | 264 | 768; 77% | 35%; 31% |

Leaves remove the collapse of a host that loses its core, and make a rule set worse unless [staging is paced](admission-spare-cpu.md), because half of the hosts do all the sending.

The candidate's run missed the 350 ms beside a rule set, which every run with stable roles had met. Two members of the mesh each ran out of CPU for about a second and became leaves, one of them while nothing was being staged.

One more run of 23617d2, on new hosts, [passed](reports/slow-hosts-23617d2-second.txt) and missed a different target: 308 ms in the steal window, 229 beside a rule set, **479 in the burst** (400 required),
589 with 88% of the incompressible burst accepted, and 33% and 26% of the CPU. The hosts differ, so it does not explain the first run. The second release then [failed](reports/slow-hosts-ca4a3d0-second.txt) on those hosts,
with 4,043 ms in the steal window, 6,865 commits later than 3 s, and 41% and 37% of the CPU. Only the CPU figures compare: during that run the hypervisor took a further 30% from one slow host.

I nearly adopted the paired stripes for 327 against 523 ms, before a second run of the unchanged build gave 335. They did not lower the median host's CPU use. A version that keeps today's orders
also failed the simulator's tests of bursts of loss and of log, since a relay then carries twice the share. Both variants are in `experiments/leaves`.

What remains is the change of role. A member of the mesh needs 0.6 to 0.9 s to be sure that it has lost its core, and is up to 550 ms later than usual by then. A host that is already a leaf mostly adds 30 to 150 ms.

Growth in the simulator, from one second each and without CPU costs, so without leaves: 748 datagrams a second and 1.56 bytes per log byte with 1,000 replicas, 782 and 1.51 with 10,000. The busiest voter sends 12.6 and 12.1 times the log.

## Wrong turns

Roles looked like a matter of thresholds. They are a control loop, and each change of role costs every member of the group about eight packets.

| Version | What happened |
|---|---|
| Any member that is short of CPU leaves | In a simulated burst on 16 hosts, 13 left. The last three carried five times the log, and the fleet fell 6 s behind. |
| Leaves return while the mesh is overloaded | Members changed places all the time. On 60 simulated hosts: 3,000 changes of parent and 600 control packets a second for each host, and 9 s of lag. ca4a3d0 had 3.2 s. |
| **Roles are frozen while most of the mesh is short** | 3.6 s in that burst, which the simulator admits whole, and in which a packet costs the same alone and in a burst. Kept. |
| A new leaf leaves its relays only after its feeders have answered | The answer waits behind the very queue that is to be drained, and the log arrives twice meanwhile. A simulated host at a twelfth of its speed applied 370 KB/s; leaving at once, 580. |
| One sample of 250 ms without idle time starts the change, not two | On real hosts, 316 changes in 262 s, because healthy hosts have such samples all the time. The mesh sank to its minimum, which caused more of them. The steal window's p99 rose from 624 to 1,169 ms. |
| A fixed two minutes as a leaf after any shortage | The load of starting up made 18 of 60 hosts leaves, whatever their speed. The time now grows with the shortage. |
| A replica that resumes after a download stays a leaf until it has spare | When a region returned, the first to finish was the whole mesh. In simulation it sent 9 times the log and was 428 ms late; now 3.7 times and 88 ms, because a replica resumes in the mesh. |
| A member leaves whenever it is short, also as the log grows | A review found this. A burst takes every member's spare at once, and each compares its own with figures that are a second old. So they leave until the mesh is a third of the group, and then roles freeze. See the next table. |

The worst latency in seconds of an incompressible burst of 2.2 MB/s for 10 s, simulated, after 14 s of the rated load. Cells are the range over 8 seeds, or 4 where marked.

| | 16 replicas | 40 replicas |
|---|---|---|
| ca4a3d0, without leaves | 0.3-1.2 | 0.9-2.7 |
| Leaves, 4 seeds | 1.5-7.2 | 1.2-20.0 |
| Idle leaves feed other leaves, 4 seeds | 1.0-3.0 | 1.1-7.1 |
| Nobody leaves while the log is rising, 4 seeds | 0.3-1.3 | 0.6-3.5 |
| **That, unless its own queues are late, and pulls prefer holders with spare** | 0.1-1.1 | 0.5-1.5 |
| That, and leaves feed other leaves | 0.2-1.2 | 0.5-1.5 |
| The chosen row with a burst of 30 s | 0.1-2.8 | 0.9-3.4 |
| ca4a3d0 with a burst of 30 s | 0.3-1.2 | 0.9-2.7 |

I had expected the chain of leaves to be the fix, and it added nothing to the simpler rule. In a long overload, half a group that relays is still worse than all of it in this model, which gives bursts no discount.
Of 16 other seeds, one exceeds 3 s in `TestIncompressibleBurstDoesNotCollapseSlowHosts` and two in `TestBurstDoesNotShrinkTheMesh`, by at most 0.6 s. Admission prevents such a load, except at its floor.

The same review added one more rule, for the long burst: while the log is rising, a leaf with spare returns if both of its feeders have none. Over 30 s that gave 0.5-1.2 s with 16 replicas, and 0.9-1.9 s with 40, except for one seed at 5.9.
