# The first full run that passed

## Problem

Both earlier releases broke the 3 s promise on 901 one-core replicas. This run asked whether [leaves](leaves.md), [longer blocks](block-interval.md), [pacing by spare CPU](admission-spare-cpu.md)
and [a download that pauses gossip](catch-up-without-estimates.md), each tuned on 67 replicas, hold at that size. It costs about 570 core-hours, so there was one attempt, after the slow-hosts and small-hosts profiles had passed on the same commit.

## Result

One run of each commit, each on another draw of hosts: [b42310f](reports/full-b42310f.txt), [ca4a3d0](reports/full-ca4a3d0.txt) and [23617d2](reports/full-23617d2.txt). Latencies are publish-to-fleet p99 in ms.

| | b42310f | ca4a3d0 | 23617d2 |
|---|---|---|---|
| Verdict | FAILED | FAILED | **PASSED** |
| Commits later than 3 s | 299,651, from the send | 185,047 | 0, and none later than 1 s |
| Steady: p50; p99; maximum | 244; 650; 1,132 | 209; 1,845; 3,259 | 198; 353; 839 |
| Its tenth-last replica; its floor with the hosts' pauses | | 185; 150 | 208; 136 |
| Rule sets after a cold start; later | 3,600 | 3,148; 1,659 | 673; 395 |
| Burst | 3,937 | 4,691 | 436 |
| Incompressible burst; accepted | | 3,994; 55% | 719; 62% |
| Overload; accepted | | 4,700; 21% | 1,195; 18% |
| 300 emptied: the median; the last | 309 s; over 444 | 181 s; over 317 | 110 s; 157 |
| 300 after 20 s away: the median; the last | | 9.4 s; 54 | 7.0 s; 13.5 |
| Steady: the median host's CPU use; Epilog's cores; read p99 | | 47%; 0.165; 7.5 | 38%; 0.135; 5.3 |

The run had two elections: the planned kill, and the leadership's return to the writer's voter 29 s later. The hosts' own pauses were shorter than in the run of ca4a3d0, as the floors show, so a part of the gain may be the draw.

## Which hosts set the tail

These were last in the slowest 1% of the steady window, which is 11,883 commits. CPU figures are means over that window.

| Host | Commits | Busy | Taken by the hypervisor | Role |
|---|---|---|---|---|
| 249 | 1,761 | 35% | 0.3% | In the mesh, until it became a leaf during the worst 10 s |
| 848 | 1,297 | 61% | 21% | A leaf |
| 414 | 1,295 | 33% | 0.1% | In the mesh, until it had no spare and became a leaf |
| 554 | 1,220 | 53% | 18% | A leaf from the second minute |
| 271 | 1,143 | 72% | 36% | A leaf |
| 40 | 737 | 61% | 23% | A leaf |
| 722 | 734 | 50% | 15% | A leaf |
| 108 | 532 | 51% | 12% | A leaf |

So there are two kinds. Leaves that lose a sixth to a third of their core for minutes have nothing left to shed: what remains is reads, applying and the tunnel. Healthy members of the mesh
run out of CPU once, for a cause that the records do not show, and are late while they change their role. Host 348, a leaf that lost 41% of its core, set the cold rule sets' p99 alone.

## What is missed

- **The steady p99 misses the required 350 ms by 2.5 ms,** which is well within the clocks' error and the spread between runs. It is still a miss.
- **The goal of 200 ms is out of reach for this design on these hosts.** The tenth-last replica went from 185 to 208 ms: that is the price of the leaf's hop and of longer blocks, and it bought the tail.
- After 20 s away, a replica needs 3.6 s and 300 need 7.0, against 3 and 6.

The fleet changed roles 4,979 times in 21 minutes. Many changes are at the start and in the bursts, and their cost was not measured.

## What to try next

1. Find why a healthy host runs out of CPU for a second. [The slow calls of `Apply`](background-priority.md) are mostly in decoding, where it allocates. [A later search](saturated-host.md) did not find it.
2. Let the log carry values in the store's encoding, which would lower a leaf's cost. That needs a new block format, and its gate.
