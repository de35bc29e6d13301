# Catch-up: differences, disk space and the sources' reads

## Problem

[Twelve replicas that were 40 minutes behind](reports/full-data-outage.txt) needed a median of 264 s, and three missed
five minutes. Their logs and records showed:

| Finding | Evidence |
|---|---|
| Packets, not Epilog, took most of the core | Hosts were 73-94% busy for 300 s, while the process used 78-98 s. Each received 1.2-1.5 million packets and served 690-1,049 MiB. |
| Seven fetched 350 MB of log that they did not need | They returned while sources were moving to a new checkpoint, and chose the one that most sources had. Five then never used that log. |
| Applying the log took 15-35 s | The `installing` phase |
| 3 GiB of the 12.5 GiB peak did not exist | The benchmark counted hard links twice. The rest was two bases, the cache, the spool, and the new log and delta. |
| "4.2 snapshots served" was a wrong figure | It divided chunk and log bytes by 66 MB, but one receiver's download was 120 MB. |

## Decisions

- **Differences.** [We had rejected them](catch-up-transfer.md) as unverifiable, as needing tombstones, and as a second
  path. As the transfer encoding of a chunk they are none of these: the receiver rebuilds the chunk and checks its certified
  hash, tags replace tombstones, and an empty store uses base index 0. With 27% of the keys changed, chunks fell from about
  830 MB to 200 MB. That checkpoint had no request records, which do not compress and are always sent.
- **The newest checkpoint**, which receivers also advertise to each other. An early installation restarts once when a newer
  one appears.
- **Switching at the checkpoint**, before the log is applied, and compacting a large old delta first. Replacing the old state
  in place would need less disk, but a replica that was cut off would have to stop serving.
- **A small region fetches from current replicas.** In run 1, encoding for neighbors took 12% of a receiver's core, before
  the cost of the packets.
- **A source leaves 0.2 of a core idle.** See below.
- **A quota of 2.5 snapshots** per replica in five minutes. The report now sums each served chunk's share of its checkpoint.

## On one-core hosts

Three voters, eight sources on their own hosts and one on the writer's, and twelve receivers in two regions. Full data, 3,000
changes/s, 5% loss, MTU 1500, 4 GiB a host. That is a third of the failed run's sources. **The 40 minutes were emulated**: a
modified preload marked 27% of the keys as newer than the receivers' state. One run per row, on different hosts, whose
processors differ by up to a factor of 2.

| Run | Version | Log since the checkpoint | Fetched | Current after | Read p99 at the one-core sources, per 50 s | Peak disk |
|---|---|---|---|---|---|---|
| 1 | Differences, early switch | 2 min | not recorded | Up to 131 s; only three records were collected | 9-10 ms over 150 s, at two | 6,120 MiB |
| 2 | Also the small-region rule | 9-11 min, and the sources write a checkpoint | 524-567 MB | 104-149 s | 0.16-5.9 s at first, then up to 23.7 s | 6,416 MiB |
| 3 | Also the throttle | 2 min | 274 MB | 104-118 s | 12-240 ms; 4-14 ms afterwards | 6,128 MiB |

Run 3 had no wrong answer; a node served at most 1.10 snapshots, and the voters 0.6%. Runs 2 and 3 skipped the final scan.
The writer's host was 94-97% busy, also before the rejoin, and its replica's read p99 was 0.8-1.5 s. A replica that was cut off
was measured on one machine: with a 4,828 MiB old state and 300 MB of log to fetch it peaked at 6,770 MiB, failed no read,
and ended with the expected digest.

## Reads at a source

**Two wrong guesses.** The failed run's 5 s came from one source that was also writing a checkpoint, so we blamed truncated
readahead. Those disks read ahead 8 MiB, more than a chunk. We then blamed that same readahead on the delta files. Half of run
2's sources disabled it, and two of those four still reached 16 s.

The cause is CPU. In run 2, windows under 70% busy had a p99 of at most 220 ms, and several over 80% had seconds. Pacing knew
only the uplink and the compressor's time, and most of a packet's cost is outside the process. So the signal is the cores' idle
time. It has a price. On one machine, with four sources pinned to cores that were already about 60% busy, and reads that
had not been suffering:

| Idle cores required | Two empty replicas current, 1.5M keys | Read p99 |
|---|---|---|
| None | 21 s | 13.8 ms |
| 0.3 | 62 s | 9.7 ms |
| 0.2, chosen | 35 s | 10.6 ms |

In the flow model, with every current replica limited to about 1 MB/s, twelve receivers take 76 s instead of 28 s. The 300 of
the reference scenario still take 1.27 times the floor, or 1.37 across a checkpoint, measured before the throttle.

## Returning within the log's retention

Three of the [four changes from the fleet's logs](full-fleet.md#mass-rejoin) are applied. The fourth paused a checkpoint
during replay, where it had run unpaced for 14-18 s. The delta limit is now six times larger, which removes that cause, so it
was dropped. Commit 349a836 has it in `journal/experiments/rejoin-patches`.

On ten shared cores, 10 of 30 replicas returning after 60 s took a median of 8.1 s and at most 10.3 s at that commit, and 6.7 s
and 8.4 s now. That is one run each and includes unrelated changes. [The second fleet run](full-fleet-second-run.md#mass-rejoin) has the figure for 300.

## Forty real minutes

[The scenario](reports/outage.yaml) ran at 0da8a61 with the same number of sources and receivers, and
[**passed**](reports/full-data-outage-second.txt): no wrong answer, 25 equal digests, and no commit later than 864 ms. To save machine time, the 13
replicas' hosts were created two minutes before the return and given the initial checkpoint, using a three-line change that lets
`epilog-bench host` start late. The voter was really stopped. All returned in the worst phase, just after a checkpoint was marked.

| | Fetched | Current after | Peak disk | In the failed run |
|---|---|---|---|---|
| Twelve replicas | 278-288 MB | 121 s at the median, 140 s at most | About 6,000 MiB | 264 s; three never |
| The voter, now on one core instead of four | 564 MB | 139 s | At most 8,183 MiB | 91 s |
| One replica, 80 s before the twelve | 647 MB | **195 s** | 7,971 MiB | 142 s |

The other replicas' publish-to-fleet p99 was 211 ms, against 134 before. Read p99 was 101 ms while the one source with readers also wrote its
checkpoint, and 18 ms over the twelve's window, instead of 5 s.

**The single replica missed its 3 minutes.** It spent 50 s on ten minutes of log. When sources moved to the new checkpoint it had over a
third of the old one, so it combined both. From 80 s the twelve shared its nine throttled sources, and its last 190 MB took 80 s. Applying
the log took 35 s. The failed run had three times as many sources and no throttle. We kept the throttle, because reads at a source come first.

## Not solved

- Until the first chunk arrives, the progress estimate assumes whole chunks: it showed 1.96 GB for the 647 MB.
- A restart with the full data spends up to 5 s opening its log and delta before it fetches anything.
- A receiver reads and writes 3 GB whatever the difference, and replays ten minutes of log in 30-45 s.
