# 496 one-core replicas, and all of them emptied

## Questions

[The last full run](full-fleet-third-run.md) was of commit 23617d2. The live path, admission and catch-up have changed since, and were measured on at most 67 one-core hosts.
One 32-core machine saturates at 264 servers, and 67 hosts show neither the feeders of a region with 150 replicas nor the slowest of 900 hosts. So three questions need 905 machines.

1. Is the steady publish-to-fleet p99 at most 250 ms? It was 353, and the round trips allow 125.
2. When all 901 replicas lose their 3 GB at once, is the last current within 300 s, and how many copies do the voters send? [The flow model](cold-start.md) says 219 s and 6.4 copies, but has no congestion control and no hypervisor.
3. Is every commit within 3 s, and the write gap of a leader kill within 1 s, while 300 replicas rejoin, 5% of the packets are lost, and replicas return from beyond the log retention?

There is one attempt. An outage of 40 minutes would double its cost, so 2% of four regions' replicas are away for 16 minutes, against 10 minutes of log. They miss the steady window.

## The run

**Only 500 machines were available, so the questions remain open for 900 replicas.** The run had five voters and 496 replicas, 82 or 83 in a region, with the reference data, load and network and default settings.
Each replica had one AMD EPYC core, except the one on the leader's host, which had eight; the other voters had four. No host was lost or replaced. It took 319 core-hours.

**[Commit 9473e056](reports/full-500-9473e056.txt) failed.** After every replica was emptied, six missed the 300 s, and three of them were not current when the run ended after 372 s.
So 119,498 commits count as later than 3 s, and those three have no final digest. None of 4.2 billion answers was wrong, and the other 498 digests were the expected one.

| Required | Result | Limit | Verdict |
|---|---|---|---|
| Steady p99 of 250 ms | 685 ms | 125 ms | **Missed** |
| Every replica emptied: the last in 300 s | Over 372 s; the median is 160 | 128 s, on a whole core | **Missed** |
| No commit later than 3 s | Only at those six, after their deadline | | **Missed**; met in all other windows |
| Write gap of 1 s | 0.77 s | | Met |

Latencies are in ms. Steal is the share of a replica's host that its hypervisor took. A window passes if it accepts its required share and no commit takes over 3 s from its acknowledgement.

| Window | s | Accepted | Publish to fleet: p50; p99 | Tenth-last p99 | Longest from the acknowledgement | Steal in %: median (most) | Verdict |
|---|---|---|---|---|---|---|---|
| `rule-set` | 30 | All | 244; 566 | 360 | 587 | 2.6 (50) | Passed |
| `burst` | 30 | 99% | 289; 910 | 275 | 907 | 2.1 (50) | Passed |
| `after-burst` | 20 | All | 233; 538 | 216 | 532 | 2.3 (55) | Passed |
| `steady` | 600 | All | 258; 685 | 225 | 1,327 | 6.4 (47) | Passed |
| `rule-set-warm` | 20 | All | 287; 1,120 | 645 | 1,173 | 4.5 (56) | Passed |
| `leader-kill` | 15 | All | 270; 1,065 | 944 | 343 | 3.3 (53) | Passed |
| `outage` | 22 | All | 230; 425 | 236 | 339 | 3.7 (48) | Passed |
| `rejoin-log` | 35 | All | 282; 634 | 311 | 745 | 5.9 (53) | Passed |
| `burst-incompressible` | 15 | 73% | 481; 1,294 | 473 | 1,228 | 4.7 (56) | Passed |
| `rest` | 8 | All | 304; 680 | 378 | 638 | 4.5 (57) | Passed |
| `overload` | 15 | 27% | 720; 1,379 | 1,087 | 943 | 6.2 (54) | Passed |
| `rest` | 10 | All | 268; 679 | 333 | 642 | 3.7 (56) | Passed |
| `emptying` | 3 | All | 236; 393 | 206 | 308 | 3.3 (58) | Passed |
| `rejoin-snapshot` | 160 | All | 251; 1,144 | 235 | 1,738 | 8.3 (56) | Passed |
| `rejoin-behind` | 100 | All | 255; 2,823 | 231 | 2,945 | 5.0 (56) | Passed |
| `emptying-all` | 5 | All | 254; 472 | 222 | 390 | 3.1 (47) | Passed |
| `cold-start` | 360 | All | 254; never | 253 | never | 9.8 (67) | **Failed** |

`rejoin-behind` passed by 55 ms. Host 467 had lost half of its core just before that window, and then 70% for 10 s.

## The three failures of a large fleet

| Failure | Result |
|---|---|
| A third of the fleet returns at once, which is 166 replicas here | After 20 s away: 6.6 s at the median, and 13.8 for the last. Empty: 94 and 217 s. The busiest source sent 1.16 snapshots, and the voters 0.54 together. The others' p99 meanwhile was 1,097 ms, mostly at host 290. |
| False suspicions at 5% loss | 977 suspicions, which include the stopped nodes. The only two elections were the planned kill and the leadership's return. |
| Replicas return from beyond the log | All seven installed a snapshot, and were current after 17 to 24 s. Each fetched about 223 MB, a quarter of what an empty one needs. |

## Where the steady window's time goes

| Part, mean in ms | All commits | The slowest 1% |
|---|---|---|
| Round trips, the limit | 125 | 125 |
| The load generator, and waiting for the block to close | 20 | 21 |
| The voters | 11 | 12 |
| Relays, loss and run queues, until 90% of the replicas have it | 25 | 25 |
| From 90% to the last replica | 106 | 660 |

Nine tenths of the replicas have a commit after 181 ms, and after 205 at p99, which is 1.6 times the limit. The whole miss lies in the last few hosts: the tenth-last has a p99 of 225 ms.
Blocks stayed at 40 ms, because some host was always short of CPU.

The report attributes all 11,891 slowest commits to the hypervisor, which means at least 15% of steal or pauses at the last host meanwhile. That shows coincidence, not cause. Three hosts were last for 73% of them, and lost 30, 43 and 32% of their core over the window.
These hosts were more contended than those of the last full run, so the two runs do not compare builds, and **a regression is not excluded.**

| Steady window | Replicas' hosts | Steal: median (most) | p50; p99 | Tenth-last p99 |
|---|---|---|---|---|
| 23617d2 | 900 | 0.7% (36) | 198; 353 | 208 |
| This run | 495 | 6.4% (47) | 258; 685 | 225 |
| The same, without the hosts that lost over 20% | 448 | | 232; 510 | 217 |
| Without those that lost over 10% | 347 | | 212; 387 | 210 |

We expected the last row to meet the target, and it does not. Steal comes in episodes, so a low mean does not make a host calm. Both subsets were chosen afterwards, and their replicas still had relays on the omitted hosts.

A replica took 0.124 cores, against 0.135 at 23617d2. Its host was 61% idle, so the mean load is not the limit. A replica cannot serve a commit while its only core is withheld, and its tunnel and readers need the same core afterwards.
The hosts' recorded pauses alone raise the limit of the p99 to 181 ms.

## The cold start

A replica fetched 958 MB at the median: the checkpoint, the log after it, and the log that was written meanwhile. The voters sent 1.6 copies, so each replica also sent about one.

| Limit for 958 MB, counted [as before](cold-start.md#roofline) | |
|---|---|
| The uplink | 50 s |
| One core, at 57 ms for each MB received or sent | 128 s |
| The same with the 16% steal of the median host | 158 s |

| Seconds until | Half | 90% | 98% | The last |
|---|---|---|---|---|
| The snapshot is installed | 155 | 185 | 252 | Over 372 |
| The replica is current | 160 | 189 | 266 | Over 372 |
| The same in the flow model, for 498 replicas | 178 | | | 225 |

**The median took 1.25 times the limit of a whole core,** and the steal explains that difference. From 20 to 140 s the median host received 7 MB/s and sent as much, and was 11% idle, as intended. The regions' medians lie between 152 and 165 s.
The model was pessimistic about the median and about the voters, who sent 5.3 copies there. It has no host that loses half of its core.

| Steal during the download | Replicas | Current after: median; last |
|---|---|---|
| Under 15% | 266 | 156; 267 s |
| 15 to 30% | 197 | 163; 239 s |
| 30 to 45% | 16 | 206; 277 s |
| Over 45% | 16 | 242 s; over 372 |

### The last six

All six lost 45% or more. But steal alone explains only one of them, since the others were fast enough once their peers had finished.

| Host | Steal | From 40 to 120 s, MB/s: received; sent | After 180 s: received | 1,050 MB at that rate | Current after |
|---|---|---|---|---|---|
| 77 | 49% | 0.6; 2.1 | 5.1 | 205 s | Over 372 s |
| 467 | 60% | 0.7; 1.9 | 4.1 | 255 s | Over 372 s |
| 290 | 66% | 0.6; 1.3 | 2.6 | 400 s | Over 372 s |
| 468 | 48% | 1.1; 1.3 | 5.4 | 195 s | 333 s |
| 165 | 45% | 1.8; 1.8 | 5.5 | 190 s | 317 s |
| 114 | 51% | 1.4; 2.5 | 5.7 | 185 s | 315 s |

**The bound on serving does not free a starved replica.** It was added after [one replica of 67 was trapped](cold-start.md#one-core-hosts), and this was its first run on one-core hosts.

1. The bound is twice the greater of the received rate and 1 MiB/s. So it never falls below 2 MiB/s, which is most of what such a core can carry, and it never makes a replica withdraw its offer.
   Hosts 77 and 467 sent three times what they received.
2. A replica that fetches less than the live log grows, at 0.6 MB/s, ends its pause of gossip at the next review. The three that never finished are the only ones that changed their gossip role in the middle of the download,
   all at the second review, after 121 to 123 s. Each then was a relay for 12 to 27 s, although it was short of CPU, and took the live log by gossip from then on. That the pause ended is an inference from those lines.

Neither is fixed, and the first is a [known issue](../docs/known-issues.md). Removing the 1 MiB/s from the bound is one line, but it would also withdraw every replica in the first seconds of a cold start, when none has received anything.
A ratio of two would still give two thirds of the core to serving. The flow model cannot judge a change, because it lacks both steal and the congestion control that slows a full host's sources.

## What to try next

1. Let a replica stop serving when it has fallen far behind the peers that ask it. The 16 slowest hosts are 3% of the fleet, which can spare them. At their later rates, five of the six would then have met the 300 s.
2. Give the flow model hosts with 50% steal, and sources that slow down for a full core, so that it reproduces this run first.
3. Alternate this build with 23617d2 on the same few hundred hosts, to separate the steady p99's change from the hosts'.
