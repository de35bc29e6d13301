# One hop inside a region

## Problem

The [tree](overlay.md) took about four hops inside a region, and each hop decoded and verified a block before it sent anything.
On 901 one-core hosts the p99 was 650 ms against a floor of 125. A sixth of the replicas sent six times the log, so they
ran out of CPU first: an incompressible burst left a fleet of 67 hosts 31 s behind. A model of a one-hop relay, in the manner of
Solana's Turbine, promised 98 ms from commit to the last replica against 127, but it had no membership and no CPU cost.

Commit 47c18fc replaces the tree, which is in its parent commit. [gossip.md](../docs/design/gossip.md) describes the result.

## Real hosts

150 replicas in singapore and 2 in us-east, each on a one-core virtual machine, with 200,000 keys, reads and 5% loss. Each row
is **one run** of each design on the same hosts, the relay first. Hosts differ in speed by a factor of two, and their network tunnel uses the same core.

**First attempt: 16 stripes,** so that a third of a group relayed, each 4.2 times the log. The writer's record was lost, so these
times are from the first voter's apply to the replicas', p50 / p99 in ms, and no answer was checked.

| | Tree | Relay |
|---|---|---|
| Steady: the median replica; the last | 129 / 174; 145 / 287 | 101 / 132; 147 / 450 |
| 30,000 changes/s: the last | 889 / 1,680 | 4,946 / 7,729 |

I had assumed that the fastest third should do the work. But sending cost about 130 µs a packet, which took a relay from 35% to 63% of its
core, and nearly every last replica was a relay. The total is the same in any design, so it is best divided evenly.

**Second attempt: 48 stripes,** one for each member (commit 51402b6). The tree had the same store, transport, write limits and shard size.
Publish-to-fleet p50 / p99 in ms; reports of the [relay](reports/one-region-relay.txt) and the [tree](reports/one-region-tree.txt), and the [scenario](reports/one-region.yaml).

| Window | Tree | Relay |
|---|---|---|
| Steady, with kills | 196 / **304** | **176** / 365 |
| 5% of the replicas run a twentieth of the time: the others | 213 / **387** | **190** / 728 |
| The same: those replicas too | 3,443 / **8,830** | 7,197 / 10,399 |
| Two 7 MB rule sets: undisturbed replicas | 218 / 1,669 | **187 / 1,438** |
| 30,000 changes/s | 237 / 915 | 237 / **581** |
| The same, incompressible | 2,217 / 2,825, 66% accepted | **1,324 / 2,051, 73% accepted** |
| Steady: cores of the median replica; bytes per log byte | 0.148; 1.52 | 0.168; 1.55 |

**Both runs failed,** with no wrong answer: the starved replicas cannot apply the log in a twentieth of a core, and were up to 10 s late. With the relay one of them
was still over 3 s late at the start of the next window. It had jumped over one block that its peers had just dropped, so nodes now keep 10 s instead of 5.

The relay's steady p99 was worse, and 95% of its slowest percent was one host. That host lost 12 to 19% of its core to its hypervisor for
half a minute, and kept relaying for most of the steady window. From the first voter's apply, in the steady window:

| p50 / p99 in ms | Tree | Relay |
|---|---|---|
| The median replica | 125 / 143 | 100 / 110 |
| The replica at the 90th percentile | 129 / 166 | 103 / 130 |
| The second to last | 134 / 205 | 109 / 193 |
| The last | 137 / 243 | 113 / 301 |

So the overlay is within 5 ms of its floor for most replicas, and the tail is the slowest host's own core. Every 2 s the hosts' tunnel also
took a larger share of every core, and the slow hosts fell 30 to 100 ms behind; that did not happen with 9 hosts. A host now gives up its stripe
below 78% of its relays' idle CPU, not 67%, resumes only at 95%, and counts late timers without a floor. **These thresholds were not measured on these hosts.**
Commits were 4 ms slower at the median in the relay's run. I did not find out why.

In one later run on 67 such hosts, the first window had a p50 of 160 ms and a p99 of 181. One host then lost 30 to 55% of its core to its hypervisor for
the rest of the run. It stopped relaying, and sent 0.1 Mbit/s instead of 7, but its own delay still set the p99: 588 ms in the steady window.

## Simulated

900 replicas, 650 KB/s in blocks every 20 ms, seed 1, one run of 4 s from the start of the fault. Times are from the first
commit to the last replica, p50 / p99 in ms, so the p99 is about the second worst block. The relay is commit b643b12, and the tree has its own 1,168-byte shards.

| | Tree | Relay |
|---|---|---|
| 5% loss, a replica killed each second | 127 / 199 | 97 / 120 |
| 5% loss in bursts of 20 ms | 323 / 390 | 97 / 120 |
| 20% loss, 2 s after the load starts | 131 / 151 | 135 / 200; 102 / 149 with the last change below |
| 5% of the replicas run 20 ms in every 200; the others | 251 / 470 | 101 / 122 |
| A third of singapore's entries die: 1 of 3; 48 of 144 | 144 / **277** | 102 / 309 |
| A us-west voter dies | 143 / 258 | 102 / 140 |
| Singapore loses the voters | 399 / **982** | 297 / 1,225 |
| Hosts with CPU costs | 154 / 247 | 117 / 133 |
| 2.3 MB/s of log | 163 / 230 | 105 / 163 |
| 7 MB at 20 MB/s | 608 / 1,725 | 140 / 609 |
| No region labels | 397 / 602 | 358 / 498 |
| Bytes per log byte; datagrams/s of a replica | 1.49; 858 | 1.54; 745 |
| Egress per log byte: busiest replica; busiest voter | 6.2; **7.3** | 2.7; 12.3 |

Growth, from one second at commit b643b12:

| Replicas | p50 / maximum | Datagrams/s | Bytes per log byte | Busiest voter |
|---|---|---|---|---|
| 1,000 | 98 / 123 | 743 | 1.56 | 12.5 |
| 10,000 | 126 / 147 | 781 | 1.51 | 12.2 |

**The collapse.** A simulated host now has one core, with 90 µs for a packet sent, 60 µs for one received, 40 µs for a wake-up, and 600 µs and
80 ns a byte for a block, times a slowdown of 1.1 to 2.3. I fitted that range twice: with 0.8 to 1.7 the tree fell only 4.5 s behind. With 66 replicas and 30 s
at 2.2 MB/s, all admitted, the tree is 18 s behind at the median and 25 s at the end, against 24 and 31 s on real hosts. The relay
is 1.1 and 1.8 s behind. The model does not reproduce the replica that received 6.2 bytes per log byte; its worst is 1.7.

## Local processes

66 replicas on one busy 32-core machine, one run each at commit 51402b6, publish-to-fleet p50 / p99 in ms. The machine's load changed
during the runs, as the tree's first row shows, so only large differences count. Both runs failed on the starved replicas, with no wrong answer.

| | Tree | Relay |
|---|---|---|
| Steady | 210 / 323 | 184 / 244 |
| 20% loss | 184 / 422 | 183 / 295 |
| Starved replicas: the others; all | 182 / 284; 575 / 3,056 | 173 / 210; 530 / 4,411 |
| A third of singapore is killed | 182 / 354 | 180 / 419 |
| Singapore loses the voters | 201 / 1,419 | 203 / 1,773 |

## Decision

The relay stays. It is 20 ms faster at the median on real hosts, better in every burst, and unaffected by bursts of loss. It costs a median replica
0.02 core and a voter two thirds more egress, and it recovers from a cut more slowly. Its steady p99 on real hosts has yet to beat the tree's.
Two things of the tree remain: subscriptions, which work behind NAT and let each child choose its parity, and a relay's ability to compute a
shard that it missed, which turns a loss on the first hop into 10 ms of delay.

## What else was tried

| Change | Effect |
|---|---|
| Five candidates for a stripe instead of three | In a 25 s burst on 22 simulated hosts, the worst lag was 5.1 to 7.6 s against 1.8 to 3.0. Fast hosts took five shares, fell behind, and passed them on. Two candidates gave 1.3 to 2.0 s, but leave more slow hosts relaying. |
| Holding a load level for 30 s instead of 10 | 0.7 to 2.3 s in that burst. With five candidates, 3 s of holding caused a third more changes of parent. |
| The mean delay of all replies as a node's own backlog | A few slow parents made 63 of 66 replicas call themselves busy. The least of four replies is used. |
| Counting expected shards when a block completes | Incomplete blocks pushed the loss estimate of a lagging node to 0. They are counted at the first shard. |
| A lagging node stops forwarding | The burst's lag fell from about 4 s to under 2. Doing so at 200 ms instead of 600 was no better: 1.5 to 4.3 s against 0.7 to 1.9. |
| Dropping pulls for a block whose push is still queued | 7 MB at 20 MB/s took 628 ms instead of 2,018, and 0.2% of the blocks were repaired instead of 11%. |
| Waiting 2 ms to forward the shards of a large block together | 3.4 s of CPU instead of 5.4 for 200 blocks of 256 KB on loopback. The tree needed 2.9. |
| Probing the backup voter too when blocks stop | A cut-off region of 11 was 0.9 to 1.0 s late instead of 1.0 to 1.1. |
| Telling all parents at once when loss changes by 3% | With 48 parents, each heard of it only every 5 s. At 20% loss, 0.02% of the blocks are repaired instead of 0.8%. |

The simulator's tests have one seed. Of 12 seeds, one put the burst on 16 slow hosts 4.3 s behind, since nothing limits the
writes there, and two exceeded 1.4 bytes per log byte without loss, at 1.41.

## Decided by reasoning, not built

- **Voters that assign relays.** Unsolicited shards do not pass NAT, and five voters would have to agree for a backup to reach the same relay.
- **One signature check for a backlog.** The hash does not cover the signature, so a node would store and serve a block whose signature a
  faulty relay had changed, and its peers would ban it. There are at most 50 to 100 blocks a second at any load, so all checks take about 1% of a core.
- **Relaying before verification** reverses a decision of the tree. A wrong shard now costs each member of one group one pull, once in 30 s.
  A second-level relay that forwards it is ignored for that time too.
