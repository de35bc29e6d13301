# 901 replicas, and followers on starved hosts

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

## A second question

Shared hosts cannot answer questions 2 and 3 for a replica with one core.
The largest cluster that can has 495 one-core hosts, as the failed run had. On that shape, is the steady p99 within twice the probe's, do 100 MB take at most 40 s, and is the last emptied replica current within 300 s?
