# The pace of staging

## Problem

On 1,009 real replicas a 7 MB rule set took up to 3.06 s, and one-key writes beside it 2.1 s
([report](reports/full-fleet-faults.txt)). Staging filled the log to the admission limit, 3.5 MB/s. The busiest relay sends 6.7
times the log, which is 188 of its 200 Mbit/s, and on that fleet six replicas shared each link. Replicas apply in order, so a
queue at a relay delays every later write.

## Options

Simulated: 900 replicas, 5% loss, 650 KB/s of other writes, 2 MiB of compressed fragments, no CPU cost, one run with seed 1.
Figures are the longest time from a block's commit to the last replica, in ms. In the second column the replicas' links have half
the rate that they assume. `BenchmarkScenario/staging` in `internal/sim/overlay` has the chosen row.

| Log during staging | 200 Mbit/s | 100 Mbit/s |
|---|---|---|
| No staging | 172 | 178 |
| Before: 3.5 MB/s, fragments of 36 KiB after compression | 248 | 1,916 |
| Before, incompressible: fragments of 128 KiB | 307 | 2,038 |
| 3.5 MB/s, one block every 10 ms | 232 | |
| 2.8 MB/s | 224 | |
| 2.45 MB/s | 226 | 234 |
| **2.1 MB/s** | **217** | **231** |
| 1.75 MB/s | 183 | 212 |

Halving the links reproduces the fleet's 2 s. The pace matters far more than the fragment size. We chose 2.1 MB/s, 60% of the
limit and one step below the fastest rate that worked, because the model has no CPU cost.

A block or fragment now ends at 10 ms of that rate, 21 KB, predicted from the last block's compression ratio. Fixed fragments of
32 KiB would have cost 4.5% more bytes: the rule set compresses to 1.74, 1.66, 1.62 and 1.59 MB in pieces of 16, 32, 64 and
128 KiB. zstd's "better" level saves only 6.6%, for at least twice the time in the sequencer's loop.

## Result

`epilog-bench local --scenario rule-set:30s,leader-kill:26s`, 60 replicas on an otherwise idle 32-core guest, 8846acc against
b920e2f, alternately. Times are in ms. During the first run of the old build the guest's CPUs waited 107 s for the host.

| | Before | After |
|---|---|---|
| One-key writes beside rule sets, p99 | 600, 254, 292 | 186, 194, 201 |
| Their maximum | 665, 332, 363 | 220, 287, 307 |
| Commit p99 in that window | 348, 112, 122 | 86, 87, 85 |
| The slower of two rule sets | 1,513, 945, 897 | 1,351, 1,376, 1,354 |
| One-key writes around a leader kill, p99 | 952, 802, 768 | 721, 742, 721 |

The rule set's 1,350 ms are about 1,080 of staging (1.6 MB at 1.5 MB/s), 70 to commit and 105 to spread. That leaves 95 for
upload, parsing and evaluation. **It misses the goal of 1 s, which the old pace met in this profile.** That goal needs a log of
about 2.8 MB/s. `--max-log-mbit` scales the pace for a fleet with faster links.

Other costs, by arithmetic:

| | Before | After |
|---|---|---|
| Import of 3 GB, compression ratio 4.57, into an idle fleet | 188 s | 313 s |
| The same beside the reference load | 226 s | 438 s |
| An incompressible 7 MB rule set beside the reference load | 2.5 s | 4.8 s |

## The backlog after an election

The same simulation with a burst of 500 KiB. Each cell is the time to release the burst plus the slowest block's spread, in ms.

| Release | 200 Mbit/s | 100 Mbit/s |
|---|---|---|
| Before: at once, blocks of 42 KiB | 25 + 365 | 25 + 960 |
| **At once, blocks of 21 KiB** | **25 + 296** | **25 + 967** |
| At 3 MB/s | 171 + 220 | 171 + 884 |
| At 2 MB/s | 256 + 188 | 256 + 335 |

We expected pacing to help. On links that have their stated rate it costs 70 to 120 ms, since relays already pace themselves, and
it would delay the acknowledgements too. Only the smaller blocks were kept. A site with a slower link should set `--uplink-mbit`.
