# A fleet in which every replica is empty

## Problem

Catch-up assumed that some replicas are current. When none was, every receiver polled the voters, and took any item from them while one item lacked a replica. It also
dropped every distant receiver as a source. With 18 real replicas the voters sent 7.5 copies, and in the flow model 27 copies to 120 replicas. The aim is 30 GB on 30 replicas in 600 s with at most 5 copies,
and 3 GB on 900 in 300 s.

## Roofline

30 GB are stored and sent as 6.7 GB. The log adds 0.6 MB/s from the checkpoint until the end.

| Limit | Counted as | 3 GB | 30 GB |
|---|---|---|---|
| Downlink | 200 Mbit/s, of which loss and headers take a tenth | 32 s | 310 s |
| Uplink | With one copy from the voters, each replica sends what it receives, on 85% of its link | 38 s | 365 s |
| One slow core | 57 ms for a received MB, and as much for a sent one; 0.85 of the core | 105 s | |
| Two slow cores | The same; 1.85 cores | | 435 s |

So on the test hosts the limit is CPU, and any idle time lengthens every download.

## Options for the voters

| Option | Why not |
|---|---|
| A voter remembers what it has sent, and offers the rest | It needs a second bitmap and a flag for starved receivers. Five voters would also have to agree. Not built. |
| A receiver asks a voter only for what none of its 22 sources has | A sample covers most chunks only after a tenth of the download. By arithmetic that is 5 to 9 copies. It is part of the chosen rule. |
| **The replicas partition the items by name, and a partition doubles while no replica delivers** | Chosen. It needs no message, and works with sources of the previous release. |

## What each change gained

The flow model now includes the pause of gossip, replicas that start late or stay down, and sites. Hosts differ by up to 30%. Rows are cumulative, with one seed each: the last replica, and the voters' copies.

| Change | 30 one-core replicas, 3 GB | 30 two-core replicas, 30 GB | 22 of 66 emptied: median; last |
|---|---|---|---|
| None | 137 s; 20.8 | 600 s; 7.5 | 100; 114 s |
| Partitions, and distant receivers stay sources while they can supply | 246 s; 1.5 | | 104; 119 s |
| Gossip resumes with the last chunk on a wide link | 211 s; 1.6 | | 100; 116 s |
| A receiver keeps 0.1 of a core idle instead of 0.25 | 175 s; 1.5 | | 93; 110 s |
| It follows the last sample alone, and does not cut its rate when the core is nearly full | 165 s; 1.4 | 588 s; 1.2 | 89; 108 s |
| The import from the voters is requested first | 161 s; 1.4 | 580 s; 1.1 | |

The first column got slower: five voters with four cores each were a third of that fleet's CPU. With 120 replicas the time fell from 254 to 194 s, and the copies from 27 to 2.5.
With 900 and the final rules, the median is 170 s and the last 219 s, with 6.4 copies; killing a voter and the ten busiest replicas adds 1 s.

- **A wrong guess.** Several variants ended at 245 s, which we first put down to a slow importer. The chunks had arrived by 190 s. Log pieces passed through the paused replicas with a delay of 20 s, while gossip
  jumped to a new head every 2 s. So something was always missing, and gossip resumed only at the fourth review of its pause.
- **The import came last.** Replicas' requests filled the window, so the voters sent half of the first copy, and the rest only when the fleet starved. With 12 real replicas that halved the rate in the second half: 42 s, against 31 s now.

| How a partition shrinks when a replica delivers | 30 replicas | 60 of 120 stay down | 30 start within 40 s, across a checkpoint |
|---|---|---|---|
| At once | 1.5 copies | 70 s; 1.5 | 114 s; 5.8 |
| As fast as it grows | 1.6 | 69 s; 1.7 | |
| **Four times slower** | 1.6 | 59 s; 1.9 | 105 s; 6.9 |
| Never | 2.0 | 51 s; 2.2 | 100 s; 10.7 |

| Tried without a gain | Result |
|---|---|
| Rarest first among all sources, and a random order among equals | 32.3 against 31.9 s in the model, and 31.7 against 30.8 s with real processes. More copies entered each region. |
| Polling a source without spare CPU after 1 s instead of 5 | 166 against 169 s |
| Partitions of twice the size | The same time, and 0.5 more copies |
| Importing in the order of the ring | 10.3 against 10.7 copies with late starts |

## Sites

An empty replica does not know the `site` labels, which are in the state. It knows failure domains from membership, so two or three replicas with one domain count as a site.

| Sites of three, in the model | Copies into a site | Time |
|---|---|---|
| One emptied: before; now | 1.0; 0.0 | 34; 40 s, since a source gives 85% of its link |
| All emptied: before | 2.5 | 39 s |
| Nothing that the site holds is fetched elsewhere | 2.2 | 41 s |
| Also, each prefers a third of the chunks | 1.5 | 41 s |

## A source's cost

A source raised its rate by 7 MiB/s for each idle core in every 250 ms, which is half of what a slow host sends, and a fortieth of what a fast one does. It now divides what it has sent by the host's busy time.
That is a lower bound of the true figure, so the rate still approaches the spare capacity from below, and slow hosts keep the constant. Subtracting the host's other load would be tighter, but any change of that load would make the rate overshoot.

| Loopback, 4M keys, two sources and the receiver on three busy cores; alternating | The constant | Measured |
|---|---|---|
| A snapshot | 12.0, 10.7, 11.5 s | 10.1, 10.6, 9.6 s |
| Down for 20 s | 2.06, 2.05, 2.33 s | 2.18, 2.16, 2.08 s |

The short outage gains nothing here: the rate has no time to grow, and a source that has never sent has no measurement.

## Real processes on one machine

Twelve replicas and five voters on eight shared cores, 451 MB of random values, the reference network; the uplinks need 24 s. One run each, and all passed the history checker.

| Build | Median; last | Copies from the voters |
|---|---|---|
| Before | 27.5; 31.2 s | 4.86 |
| Partitions, with the import last | 41.0; 42.4 s | 1.22 |
| With the import first | 27.7; 30.8 s | 1.13 |

## Ten times the data

One voter and two replicas on three shared cores, at 3,000 changes/s with one minute of log retention. One replica is emptied. It has a disk and a cgroup of 4 GiB, and its source sends at most 85% of 200 Mbit/s. One run each; both passed.

| | 3 GB | 30 GB | Ratio |
|---|---|---|---|
| Download | 36.3 s | 351 s | 9.7 |
| Switch to the snapshot | under 1 s | 2 s | |
| Replay | 2.0 s | 37 s | |
| Until current | 38.6 s | 391 s | 10.1 |
| Peak anonymous memory | 302 MiB | 1,219 MiB | 4.0 |

At 30 GB the download outlasted the retention six times, and the voter wrote seven checkpoints meanwhile. The replay was slow for two reasons. The replica wrote those checkpoints beside it. And this small cluster makes 1,000 blocks a second,
so the spool had reached its 2,048 ranges, and the last 90 MB of log were fetched after the switch. In the flow model, 30 GB over a link that needs 45 minutes end with one installation.

## Questions for separate machines

One machine cannot give 30 replicas two cores, a disk and 4 GiB each, and has no tunnel whose cost decides the time.

1. On one-core hosts, does a receiver that serves down to a tenth of a core idle finish sooner, or does the transport take the full core for congestion?
2. Do 30 empty two-core replicas load 30 GB in 600 s, with how many copies from the voters, and where does the time go?

## One-core hosts

71 virtual machines, 4M keys, commit c1e4c4dd, one run, which [passed](reports/cold-start-small-hosts.txt). The hypervisor took 14% of a receiver's core in the first snapshot and 18% in the second.
The earlier figures are from other hosts, so the comparison is rough.

| Window | Current after: median; last | Earlier | Required | Copies from the voters | Publish-to-fleet p99 |
|---|---|---|---|---|---|
| Down for 20 s, six times | 2.7; 3.3 s | 2.6 s | 1.8 s, **missed** | | 302 ms |
| 22 of 67 emptied | 67; 91 s | 67; 156 s | 55 s, **missed**; 120 s | 0.4 | 514 ms; earlier 497 |
| All 67 emptied | 106; 175 s | | | 1.3 | |

The answer to the first question is both. Receivers were 11-12% idle, as intended, and the median did not improve. Of a receiver's core, the tunnel took 36%, Epilog 18%, and the hypervisor 14%.

**One replica was trapped.** With all emptied, 66 were current after 133 s. The last received 1-2 MB/s for 70 s while its core was 70% busy, which can only have been serving. Our reading is that its sources took the full core for congestion, and that it spent the CPU which
their slowdown freed on serving more. The flow model has no congestion control, so it cannot show that. A replica that is short of CPU now sends at most twice what it receives while chunks are being sent to it. That rule has not run on one-core hosts.

| Bound, in the model | 30 one-core replicas, 3 GB | 30 two-core replicas, 30 GB |
|---|---|---|
| None | 161 s | 583 s |
| **Twice** | 172 s | 577 s |
| 1.5 times | 187 s | 592 s |

Applied also with ample CPU, the bound slowed a fleet of which half stayed down from 35 to 42 s.

What stands in the way of the two misses:

- **22 emptied** are limited by their sources' CPU. The 45 current replicas keep 0.35 of a core idle for reads and the live log, whose p99 already rises by two thirds. The receivers must therefore serve each other, and 723 MB alone take about 50 s of what
  the hypervisor and the load generator leave of their core. The voters had 62% idle and could supply the difference, but a mass rejoin is meant to leave them alone.
- **Down for 20 s** took 0.2-0.7 s to open the store, 0.2 s to join gossip, and 1.5-2.3 s to fetch and apply 11 MB. [An earlier count](short-outage.md) gives 2.3 s of such a core for that work, and removing waits gained nothing then.

## 30 GB on 30 replicas

35 virtual machines: replicas with two cores and a cgroup of 4 GiB, voters with four cores, and six on the writer's host. 40M keys; commit ce1388c1 with the bound above. One run, which [passed](reports/cold-start-large-data.txt) with equal digests on all 36 nodes.

| Window | Publish-to-fleet: p50; p99; max | Local read p99 | Hypervisor's share of a replica host: median; most |
|---|---|---|---|
| Steady, 600 s | 165; 222; 420 ms | 5.8 ms | 1.3; 15% |
| Emptying, 5 s | 158; 170; 172 ms | 2.9 ms | 0.6; 18% |
| Cold start, 660 s; only the current replicas count | 151; 236; 458 ms | 8.2 ms | 4.6; 11% |

In the steady window a replica wrote 118 GB a day, held 7.2 GB on disk and used 885 MiB of anonymous memory. The cold start raised the last two to 7.9 GB and 1,049 MiB at most. The commit p99 meanwhile was 103 ms, against 126 before.
The read p99 is far above the 0.9-1.3 ms of [one quiet machine](paging.md#results). A task waited for a core during 19% of the time here, and for the disk during 2.4%; we did not look further.

**The last replica was current after 445 s, and the voters sent 1.01 copies.** The limit is 365 s: each replica must send about 7 GB on 85% of 200 Mbit/s, less loss and headers. So the run took 1.22 times the limit.

| Phase ends, in s | Half | 90% | Last | Tail |
|---|---|---|---|---|
| The process listens, and joins gossip | 1.3 | 2.5 | 3.3 | 0.8 |
| The snapshot is downloaded and installed | 421 | 434 | 436 | 2 |
| The log is replayed, and the replica is current | 430 | 442 | 445 | 4 |

| Mean share of a replica's two cores | During the download | During the replay |
|---|---|---|
| Epilog, with its system calls | 19% | 64% |
| The network tunnel | 36% | 8% |
| The load generator, other processes and the kernel's own work | 13% | 6% |
| Hypervisor | 6% | 2% |
| Waiting for the disk | 0%; it was busy for 2% | 4% |
| Idle | 26% | 16% |

The replay is shorter than two samples, so its column includes some seconds around it. During the download a replica received 17.2 MB/s and sent about as much, of the 19.2 that its uplink's share allows. With a quarter of the CPU idle, the replicas mostly waited for each other's uplinks.
The last four were in us-west. They had the same idle time and steal as the others, and were 10-15 s behind at the end of the download, which is 3%. The replica on the writer's host, with 1 Gbit/s, was current after 195 s.

A faster cold start needs fewer bytes or more uplink: a larger share than 85% while no live log is relayed, or more copies from the voters, whose links were nearly idle. Neither was tried.

The benchmark itself took 2.5-3.8 minutes to preload a replica, up to 3.2 for the final scan, and 2.8 for the report on three cores.
