# The second run on a full fleet

Five voters and 901 replicas on 146 hosts, six or seven replicas to a 3-core host, at 67b10bc. One run of 15 minutes covered
[these windows](reports/fleet.yaml); here is [its report](reports/full-fleet-second.txt). None of 274M answers was wrong, and all 906
final digests were equal. **The headline still misses its requirement: p99 545 ms against 500.** It was 718 in
[the first run](full-fleet.md).

The changes in between were [the checkpoint schedule](checkpoint-schedule.md), and [early commits with 20 ms blocks](early-commit.md).
Those entries time each on 67 replicas. The hosts here were other machines, and more crowded.

## Where the tail is

| Steady window, 600 s | p50 | p99 | Maximum |
|---|---|---|---|
| One commit at one replica | 150 | 213 | |
| **At the last of all 901** | **228** | **545** | **942** |
| Without hosts 52 and 59 | 212 | 351 | 529 |
| The same, four minutes without a checkpoint or mass rejoin | 208 | 298 | |
| The same, the three minutes of checkpoints | 221 | 382 | |

Every commit of the slowest 1% was last at one of those two hosts, both in europe. The hypervisor had withheld 545 s and 536 s
of CPU time from them, against 101 s at the median host and 350 s at the third. A real-time thread
([experiments/pauses](experiments/pauses)) could not run for 30 ms or more 40 and 74 times there. We chose the two after seeing
the data, so the third row explains the result and does not replace it.

The budget of the median replica in singapore is 186 ms: 125 of distance, 10 of batching, and 51 for the syncs and about four hops of
10 ms in the region. The region's last replica has 204 ms. What is left of the tail is CPU contention on hosts that were 52% busy
at the median. On one sampled host the network tunnel took a third of a core, twice as much as a replica.

## Staging saturates a shared host

During each rule set the *median* replica was 1 s late, in every region, and the two rule sets took 3.6 and 3.9 s. We had
[lowered the staging pace](staging-pace.md) after modelling these hosts as 100 Mbit/s links, and that model was wrong: it left
out the receiving side. Seven replicas at 2.1 MB/s and 1.5 bytes per log byte receive 176 Mbit/s through one tunnel, and send
as much on average through a link capped at 200. A host with more than its share of relays must queue. We did not lower the default
again, since a site with its own link would pay for it.

## Mass rejoin

| | Median | Last | The others' p99 | The same after the first 10 s |
|---|---|---|---|---|
| 60 s of log | 24 s | 30 of 300 missed 30 s; 8 were not current when stopped at 40 s | 2.3 s | 596 ms |
| Emptied, 155 MB each | 103 s | 172 s | 3.6 s | 757 ms |

The report's 205 s for the log rejoin is those 8, measured to the end of their next rejoin. The busiest node served 2.34
snapshots, and the voters 0.3%. Receivers' hosts were up to 97% busy. On the one that we watched, the download took about 60 s and the replay of
four minutes of log 30 s more. The first run was faster, 58 s at the median, most likely because it wrote a checkpoint every two minutes and so
had less log to replay. The last 70 s of this rejoin fall into the steady window.

**A bug.** Both rejoins delayed hundreds of other replicas for their first 4 to 6 s. The throttle had no limit until its first
sample showed a shortage, and by then each source had admitted 0.4 s of its uplink: 8 MB, or 60 MB to a host. A source now starts at 1 MiB/s.
We compared it on 28 sources and 14 receivers, seven to a 3-core host, with 200,000 keys and 35 s of log. There was one run each, in this
order, and the final scans were cut short. It was not run on the fleet.

| | The others' p99: log, snapshot | Median to current: log, snapshot |
|---|---|---|
| **Slow start** | 314, 506 ms | 14.5, 26.8 s |
| Before | 596, 685 ms | 10.2, 22.4 s |
| Slow start, leaving 0.6 cores idle instead of 0.2 | 454, 364 ms | 10.9, 22.4 s |

The two slow-start rows differ by no more than such runs vary, so the threshold stayed.

**The slow start had a cost that this comparison hid.** In the local profile, a replica that had been down for 20 s became current after
4 to 5 s instead of 1.6. It sent four requests of 1.4 MB to each of three sources, which paced all four at the starting rate. Preferring unused
sources (d28a857) gained nothing, because only three had answered a poll by then. A source now gets one request until it has delivered, and two
such replicas took 1.7 and 1.9 s.

## The detour

The partition was applied 17 s late, from 54 s to about 70 s, so most of it fell into the rule-set window. Singapore lost its paths to all
voters. Its slowest commit took 1.3 s, and 2 s later its median replica was at 270 ms, then 230 ms, against 186 before.
