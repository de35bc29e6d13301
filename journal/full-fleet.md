# The first runs on 1,014 real nodes

Five voters and 1,009 replicas on 173 hosts, six replicas to a 3-core host. The complete reports are
[the fault windows](reports/full-fleet-faults.txt) at 33b5a73 and [twenty steady minutes](reports/full-fleet-steady.txt)
at 682d703. Neither had a wrong answer. **The headline misses its requirement: p99 718 ms against 500.**

## What predicted it, and what did not

| Setting | p50 | p99 |
|---|---|---|
| Simulator, 900 replicas, no CPU cost; add about 72 ms of commit | 148 ms | 164-171 ms |
| 37 replicas on their own 1-core hosts, 40 s with kills | 204 ms | 256 ms |
| 1,009 replicas, 60 s | 248 ms | 893 ms |
| 1,009 replicas, 600 s | 259 ms | 718 ms |

The latency is a maximum over all replicas, so one descheduled host sets it. Hosts were 58% busy at the median and 80% at
most, and on ten of them stolen time exceeded 12% of busy time. The budget at p50 is 71 ms to commit (floor 60), 110 to
reach singapore, and about 72 inside the region. At p99 the commit adds 9 ms and everything else is in the spread.

**A wrong guess.** In the 60 s run only us-east had a long tail, and in later windows the six replicas of one host there
were the slowest. We replaced that host before the long run. The tail then appeared in every region (300 to 603 ms at
p99), so it is not one bad machine.

The strongest suspect is untested: checkpoints. With a tenth of the keys and the full write rate, the delta reaches its
256 MiB limit every two minutes, so each replica wrote four checkpoints in ten minutes instead of one, six to a host. A
checkpoint stops being delayed and paced at 1.5 times that limit, which also shortens the jitter.

## Overload of a host

In the burst, hosts reached 97% and the slowest replicas fell 31 s behind while writing checkpoints back to back. On their
own hosts, 37 replicas carried the same burst at a p99 of 328 ms. Urgent writes beside a rule set saw 514 ms there and
2.1 s here: staging is paced for a 200 Mbit/s link, not for a relay's spare CPU.

## Mass rejoin

The flow model predicted 1.3 times the link-rate floor and has no CPU limit. Real receivers downloaded at 1-3 MB/s, because
a packet costs about 60 µs on these hosts and rejoining replicas also serve each other. Four changes came out of the logs:
fetch short gaps in order from current replicas, stop polling once nothing is missing, prefer sources that membership
reports alive, and pause a checkpoint while behind. They pass their tests and 200 simulator seeds, but were never run on
the fleet, so they were not applied at first; [three now are](catch-up-differences.md). The first raises the copies that
enter a region from 4.5 to 150 in the model.

## Forty minutes behind, with the full data

[The report](reports/full-data-outage.txt), at 682d703, **failed**: three of twelve returning replicas were not current after
five minutes. The other 39 nodes had the expected digest. One replica alone needed 142 s and a voter 91 s. Each fetched
1.2 GB, against 0.83 GB when we had rehearsed with emptied replicas just after a start, which hid two more costs: a replica
keeps its old state until the switch, so its disk peaked at 12.5 GiB, and read p99 on the one-core hosts reached 5 s in that
window. Whether those reads were at sources or at receivers is not known.

## On seven separate hosts, from the Debian package

- All seven exports of the imported 4M keys had the input file's SHA-256. One was repeated, because we had stopped its node
  in mid-export; the command reported that as an error.
- Power loss under `epilog-bench check`: two voters, then all five twice. It passed, with 4,860 acknowledged writes.
- A rolling restart of all seven nodes failed none of 1,048 `epilog put` commands.
