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

## A second question

A request for 913 machines was refused, because only 500 were available. So the 901 replicas ran on shared hosts, which cannot answer questions 2 and 3 for a replica with one core.
The largest cluster that can has 495 one-core hosts, as the failed run had. On that shape, is the steady p99 within twice the probe's, do 100 MB take at most 40 s, and is the last emptied replica current within 300 s?
