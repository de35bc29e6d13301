# 901 replicas, and followers on starved hosts

[901 replicas on shared hosts](#901-replicas-on-shared-hosts) and [496 on one core each](#496-one-core-replicas) both passed. They met the required times of the publication and the cold start.
The last replica's steady p99 and [a follower's CPU](#followers-on-starved-hosts) are still missed.

## Questions

[The last run of the reference profile](full-fleet-cold-start.md) had 496 replicas and failed, and [the runs with 10,800 servers](dense-fleet.md) never finished a publication of 100 MB.
Admission, catch-up and the followers have changed since. One machine saturates at about 260 servers, and has neither a slowest of 900 sites nor a hypervisor that treats hosts differently.

1. Do 901 replicas pass the three failures of a large fleet: 300 that return at once, false suspicions at 5% loss, and a return from beyond the log?
2. Is the last replica's p99 within twice that of a bare datagram to the same hosts?
3. Do 100 MB take at most 40 s, and is every emptied replica current within 300 s?
4. Do followers keep the 3 s on a host that keeps a third of its cores?

The cold start needs a core for each replica, so 900 cores is the least for the first three. The fourth is a question about one host, so it needs only a few.

## Rehearsal

Twenty hosts answered two questions first, at commit 76a8dc6d, before any change for speed. Can four replicas share a four-core host, so that the run needs only 230 machines? And does the fourth question reproduce on three hosts?
Both plans ran at once, with their voters on the same five hosts. That took 12 core-hours.

**Sharing a host hides too much.** [Twelve such hosts](reports/shared-hosts-76a8dc6d.txt), with the full data, passed with figures that no fleet of one-core hosts has had.

| | 49 replicas, four to a host | 67 replicas on one core each, at earlier commits |
|---|---|---|
| Every replica emptied: the median; the last | 53; 57 s | 106; 175 s |
| Steady p99 | 174 ms | 372 to 1,230 ms |
| 100 MB | 7.5 and 7.9 s | 12.9 s |

A replica can fetch from its three neighbours without the link, its loss and the tunnel's CPU. And when the hypervisor withholds one of four cores, the kernel runs the replica on another.
These hosts were also calm, with 4% steal. The required figures are about the opposite case, and both shapes need 900 cores. So the run asks for one-core hosts, and takes shared ones only if those are refused.

**The followers' miss reproduces on [three hosts](reports/dense-starved-76a8dc6d.txt).** Each had eight cores and four sites of 12 servers, and two lost two thirds of every core for two minutes, besides their hypervisor's share.

| Times in ms: typical (slowest 1%) | Half of the servers | 90% | The last |
|---|---|---|---|
| Before the fault: replicas | 108 (123) | 154 (219) | 156 (247) |
| During it: replicas | 143 (1,384) | 5,441 (10,964) | 6,303 (14,222) |
| Full followers | 155 (1,578) | 6,217 (11,760) | 7,261 (13,639) |
| Scoped followers | 154 (1,657) | 8,314 (13,882) | 13,314 (18,655) |

216,122 of 237,328 commits were later than 3 s. The servers and their readers need about a third of such a host, so it had nothing to spare, and being behind made nothing cheaper: a follower still took 0.045 cores, and checkpoints continued.
The replicas fell behind first, because each needs three times the CPU of a follower and gets an equal share.

## 901 replicas on shared hosts

A request for 913 machines was refused, because only 500 were available. So the run had the profile `full-shared`: four replicas on each of 225 four-core AMD EPYC hosts, with the reference data, load and network.
The log retention was 4 minutes, and the other settings were the defaults. No host was lost, replaced or left out. Traffic passes through tunnels on the hosts' own cores, and the hosts differ in speed.

    epilog-bench plan --hosts hosts.csv --plan plan --profile full-shared --scenario full-short --log-retention 4m \
        --startup-time 60s --warm-up-time 20s --seed 70270110 --max-record-size 1400000

**[Commit bf6aa444](reports/full-shared-bf6aa444.txt) passed.** Every write was accepted, and no commit reached a replica later than 1 s after its acknowledgement. None of 4.8 billion answers was wrong, and all 906 digests were the expected one.
As the rehearsal showed, sharing a host favors the product, so these figures do not stand for one-core hosts. 40c47cac did not run on these hosts; the time went to [one-core hosts](#a-second-question) instead.

| Required | Result | Verdict |
|---|---|---|
| Steady, 90% of the replicas: a p99 of 205 ms | 179 ms | Met; the goal is 170 |
| Steady, the last: twice the probe's p99 of 229 ms | 465 ms, or 2.03 times | **Missed** by 7 ms; the goal is 250 |
| 100 MB in 40 s | 23.7 and 19.3 s | Met; the goal is 15 |
| Every replica emptied: the last in 300 s | 256 s; the median is 62 | Met; the goal is 200 |
| A third emptied: the others' p99 of 450 ms, as a target | 473 ms | **Missed** |
| No commit later than 3 s | 0 | Met |
| Write gap of 1 s | 0.80 s | Met |

Latencies are in ms. Steal is the share of a replica's host that its hypervisor took. One voter in us-west lost 22 to 60% of its cores in these windows, and the leader's host at most 2%.

| Window | s | Publish to fleet: p50; p99 | The probe's p99 | Tenth-last p99 | Longest from the acknowledgement | Steal in %: median (most) |
|---|---|---|---|---|---|---|
| `publication` | 50 | 258; 865 | 337 | 418 | 934 | 7.3 (60) |
| `publication-again` | 55 | 260; 766 | 278 | 444 | 802 | 6.6 (62) |
| `steady` | 160 | 219; 465 | 229 | 220 | 768 | 7.2 (63) |
| `leader-kill` | 15 | 257; 1,173 | 215 | 1,049 | 540 | 9.3 (68) |
| `outage` | 22 | 212; 338 | 179 | 242 | 246 | 3.7 (61) |
| `rejoin-log` | 35 | 240; 713 | 268 | 247 | 818 | 7.1 (63) |
| `emptying` | 3 | 204; 348 | 170 | 207 | 281 | 2.1 (70) |
| `rejoin-snapshot` | 160 | 210; 537 | 209 | 217 | 818 | 6.0 (60) |
| `rejoin-behind` | 50 | 221; 478 | 205 | 220 | 537 | 7.0 (60) |
| `emptying-all` | 5 | 244; 641 | 170 | 209 | 586 | 1.5 (54) |
| `cold-start` | 310 | 219; 516 | 239 | 248 | 659 | 7.6 (60) |

### The three failures of a large fleet

The scenario empties every replica before the earlier snapshots' 300 s have passed, so its verdict does not judge them. Their own times do, and every replica became current.

| Failure | Result |
|---|---|
| 304 replicas return at once | After 20 s away: 3.9 s at the median, and 5.8 for the last. Empty: 55 and 109 s. The busiest source sent 1.29 snapshots, and the voters 0.44 together. |
| False suspicions at 5% loss | None in the 105 s before the first kill, and one in the 310 s of the cold start. The 960 of the whole run include the stopped nodes. The only two elections were the planned kill and the leadership's return. |
| Replicas return from beyond the log | All 12 had been away for 395 s. They installed a snapshot, and were current after 6.5 to 14.7 s. |

## Followers on starved hosts

Eight further hosts ran `dense-starved` three times beside the large run, in this order. The starved hosts are those in japan and singapore, and pairs of figures are theirs. Latencies are in ms.

| | [bf6aa444](reports/dense-starved-bf6aa444.txt) | [40c47cac](reports/dense-starved-40c47cac.txt) | [bf6aa444 again](reports/dense-starved-bf6aa444-second.txt) |
|---|---|---|---|
| Verdict | Passed | **Failed** | Passed |
| Commits later than 1 s; than 3 s | 0; 0 | 168,808; 102,771 | 0; 0 |
| Starved window, publish to fleet: p50; p99 | 184; 439 | 2,737; 8,177 | 195; 448 |
| The probe's p99 | 138 | 136 | 138 |
| Read p99 | 524 | 21,757 | 312 |
| The hypervisor's steal, besides the fault | 1.0; 0.2% | **8.0**; 0.0% | 0.4; 0.2% |
| Idle | 10; 13% | 4; 12% | 10; 8% |
| Longest latency at that host, of every tenth commit | 597; 457 | 10,010; 603 | 623; 492 |
| Cores of a full follower without reads: steady; starved | 0.050; 0.032 | 0.058; 0.039 | 0.037; 0.034 |
| Steal in the steady window, median host | 25% | 18% | 2% |
| Cores of a full follower on the calm host in singapore, steady | 0.036 | 0.038 | 0.036 |

**A host that keeps a third of its cores met the requirement, but these runs do not show that the newer build is the reason.** 40c47cac met it too, at the host that lost nothing else.
Its failure and the rehearsal's were both at a host that lost another 8% to its hypervisor, which did not happen to bf6aa444. Such a host has about 10% idle, so the margin is small in both builds.

**A full follower misses the required 0.03 cores,** by a fifth on a calm host. Its measured CPU also rises with the host's steal, so only the last row compares the builds.

### With a quarter of the cores

Does the newer build bear the loss under which 40c47cac failed? Only real hosts have reproduced that failure. Two groups of three hosts run the two builds at the same time, with 75% of the cores taken for 70 s, and then swap.

| Starved window, of 138,414 commits | First group: [53ef5e7e](reports/dense-quarter-53ef5e7e-first.txt), then | [40c47cac](reports/dense-quarter-40c47cac-first.txt) | Second group: [40c47cac](reports/dense-quarter-40c47cac-second.txt), then | [53ef5e7e](reports/dense-quarter-53ef5e7e-second.txt) |
|---|---|---|---|---|
| Later than 3 s | 44,821 | 120,079 | 136,758 | 39,879 |
| Publish to fleet, in s: p50; p99 | 2.2; 8.3 | 6.8; 23.6 | 15.9; 26.5 | 2.4; 5.8 |
| The last host: steal; idle | 1.4; 2.7% | 1.1; 1.2% | 4.6; 3.1% | 6.1; 2.9% |

**No: all four runs failed.** The newer build has a third as many late commits, and a third to a fifth of the p99. But the host is full, and its reads fall over 30 s behind in both builds. So the limit lies between a third and a quarter of the cores. This took 6 core-hours.

## A second question

Shared hosts cannot answer questions 2 and 3 for a replica with one core.
The largest cluster that can has 495 one-core hosts, as the failed run had. On that shape, is the steady p99 within twice the probe's, do 100 MB take at most 40 s, and is the last emptied replica current within 300 s?

## 496 one-core replicas

The run had [a shorter scenario](reports/full-500.yaml), without a leader kill or a partial rejoin, and default settings. No host was lost, replaced or left out.

    epilog-bench plan --hosts hosts.csv --plan plan --profile full-500 --scenario journal/reports/full-500.yaml \
        --startup-time 45s --warm-up-time 15s --seed 70270110 --max-record-size 700000

**[Commit aa509176](reports/full-500-aa509176.txt) passed, and missed the required steady p99.** Every write was accepted. None of 1.3 billion answers was wrong, and all 501 digests were the expected one.

| Required | Earlier runs | Result | Verdict |
|---|---|---|---|
| Steady, 90% of the replicas: a p99 of 205 ms | 205 ms | 205 ms | Met; the goal is 170 |
| Steady, the last: twice the probe's p99 of 203 ms | 685 ms | 504 ms, or 2.48 times | **Missed**; the goal is 250 |
| 100 MB in 40 s | Not done after 102 s, at 900 dense sites | 20.0 and 22.0 s | Met at this size; the goal is 15 |
| Every replica emptied: the last in 300 s | Over 372 s | 218 s | Met; the goal is 200 |
| No commit later than 3 s | 119,498 | 0; 4,063 took over 1 s | Met |

**The two columns do not compare builds,** because the hosts differ. The median host lost 2.7% in this steady window, and 6.4% in the earlier one, which was also six times as long.
In the cold start the medians were equal, but the worst host lost 56% instead of 67.

| Window | s | Publish to fleet: p50; p99 | The probe's p99 | Tenth-last p99 | Longest from the acknowledgement | Steal in %: median (most) |
|---|---|---|---|---|---|---|
| `publication` | 50 | 258; 890 | 193 | 589 | 920 | 3.3 (46) |
| `publication-again` | 55 | 243; 1,178 | 170 | 546 | 1,360 | 3.7 (46) |
| `steady` | 100 | 226; 504 | 203 | 218 | 570 | 2.7 (48) |
| `emptying-all` | 5 | 244; 487 | 163 | 216 | 396 | 3.9 (54) |
| `cold-start` | 310 | 222; 924 | 229 | 215 | 1,860 | 10.0 (56) |

One voter in us-west lost 20 to 32% of its cores, and the leader's host 4 to 19%.

## Where the time goes

"Before" is [9473e056 on 496 one-core replicas](full-fleet-cold-start.md), except for the publication, which is from [900 dense sites](dense-fleet.md#the-second-run). Steady times are the typical commit, and in brackets the slowest 1%.
The shares are means over the replicas' hosts and the whole window, in percent. Computing is the servers' user time. Sending is their system calls and the hosts' other work, which includes the tunnel. The benchmark's readers take the remaining 4 to 7%, and waits for the disk at most 0.1%.

| Phase | Run | Half | 90% | The last | Limit | Computing; sending; steal; idle | Why the last were last |
|---|---|---|---|---|---|---|---|
| Steady, ms | Before | 136 (165) | 181 (205) | 258 (685) | 125; 181 with the pauses | 9; 14; 9; 61 | Three hosts that lost 30 to 43% |
| | One core | 132 (158) | 179 (205) | 226 (504) | 125; the probe 130 (203) | 10; 15; 6; 62 | Episodes of steal at eight hosts. The first three lost 36, 48 and 10% over the window. |
| | Shared | 122 (144) | 159 (179) | 219 (465) | 125; the probe 135 (229) | 13; 11; 11; 60 | Steal at seven hosts. One that lost 42% was last for 54% of the slowest commits. |
| 100 MB, s | Before | | | Not done after 102 | 20, by the model, for a host with half of its core | | Waiting for whichever site had just stalled |
| | One core | 19.7; 21.5 | 19.7; 21.5 | 19.8; 21.8 | The same | 11; 23; 6; 53, and 13; 21; 6; 53 | No tail: the staging waits for all sites |
| | Shared | 23.0; 17.8 | 23.0; 17.8 | 23.4; 18.2 | The same | 13; 16; 13; 53, and 17; 15; 11; 52 | The same |
| Cold start, s | Before | 160 | 189 | Over 372 | 128 for 958 MB, on a whole core | 10; 33; 13; 38 | Starved hosts served their peers |
| | One core | 143 | 150 | 218 | About the same, for 934 MB | 9; 35; 12; 38 | Slower machines: the last two lost 56 and 52%, and were 8% idle |
| | Shared | 62 | 77 | 256 | 26, for the compressed data at 200 Mbit/s | 13; 19; 11; 53 | Three hosts that lost 57 to 62%, and were 9 to 10% idle |

A publication's times end when a replica serves its commit; the command exits 0.2 to 1.1 s later.
Until 90% of the one-core replicas were current, their hosts worked for 69% of the time, lost 18% and were idle for 13%. The shared hosts had 62, 9 and 29%.

**The steady miss is all in the tail.** For the slowest 1% of the one-core run, 383 ms pass between 90% and the last replica. Relays and loss take 27, the block 22 and the voters 7.
At the three hosts that were last most often, those commits were 485 to 536 ms late on average, and the probe's datagrams 7 to 41. So the hosts did receive packets, which agrees with [the trace](last-replica.md#where-a-late-block-waits): blocks wait for a full core.

**A publication mostly waits.** During the commands, the median one-core host was 40 to 42% idle, and the least idle 8 to 12%. Some site lowered the leader's limit in 83 and 95% of the samples, and no single site in over 11%.
Small writes do notice: those scheduled during the commands had a p50 of 458 and 497 ms, and a p99 of 0.9 and 1.4 s, by every tenth commit. On the shared hosts that was 388 and 345 ms, and 1.0 and 0.8 s.
In the first one-core publication, two hosts with under 3% steal and over half of their core idle set three quarters of the p99. They waited for peers or lost packets, and we do not know which.

**Starved replicas now serve little.** The last two of the one-core cold start served 56 and 1 MB, against a median of 978. The voters sent 1.8 copies, and 1.6 to the shared hosts.

| Steal during the download | One core: replicas | Current after: median; last | Shared: replicas | Median; last |
|---|---|---|---|---|
| Under 15% | 93 | 144; 186 s | 739 | 61; 95 s |
| 15 to 30% | 384 | 143; 207 s | 102 | 71; 89 s |
| 30 to 45% | 13 | 157; 204 s | 32 | 84; 118 s |
| Over 45% | 6 | 178; 218 s | 28 | 120; 256 s |

Steal does not explain all of that tail. Hosts 178 and 14 lost only 16 and 11%, served under 40 MB, and still took 207 and 186 s. They were 10 and 14% idle, so their processors may be slower; that was not measured.

## Cost

The shared hosts and the followers' took 437 core-hours, and the one-core hosts 175. About 50 of the former passed while the cluster waited for the final build.

## What stands in the way

1. **The last replica's p99 is 2.0 to 2.5 times the probe's.** A replica needs 0.13 cores and its host about a third of one, so a host that loses most of its core for a moment queues blocks. The probe needs 0.003, and does not queue.
2. **100 MB take 19 to 24 s instead of 15,** at the pace of many different sites in turn, and raise the typical latency of small writes 1.6 to 2.2 times.
3. **The cold start's 300 s depend on the worst host.** No one-core host lost over 56%, and [the model](cold-start-starved-hosts.md#the-flow-model) misses the 300 s from about 60%. A shared host with 59% took 256 s.
4. **A full follower takes 0.036 cores instead of 0.03,** and these runs did not test the newer build on a host that keeps less than a third of its cores.
5. **901 one-core replicas remain unmeasured** since 23617d2, as do 10,800 servers with the new prefetch.
