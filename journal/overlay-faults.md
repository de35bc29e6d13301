# The overlay under faults and bursts

Simulated as in [overlay.md](overlay.md): 900 replicas, 5% loss, one run each. Times in ms are from commit until the last
replica has applied. Figures are from commit 264ef62, or from 508f186 (¹) or 7f48ea4 (²).

## Faults

| Fault | First 5 s: p50 / p99 / maximum | Next 3 s: p50 / p99 |
|---|---|---|
| One entry of singapore dies | 158 / 222 / 235 ¹ | |
| All three die | 188 / 827 / 849 | 158 / 179 ¹ |
| 5% of replicas and one entry run 20 ms in every 200; the others are measured | 219 / 623 / 643 | 159 / 198 |
| Singapore loses its path to the voters | 233 / 871 / 911 | 190 / 241 ¹ |
| A us-west voter dies | 148 / 173 / 193 ² | |
| Raft stalls on both us-west voters | 154 / 432 / 472 ² | |
| The leader dies, and europe leads 1 s later | 155 / 196 / 202 ¹ | |
| No region labels | 174 / 266 / 296 ² | |

When 300 replicas restarted at once after 6 s, the last was current after 2.3 s, and the busiest voter's mean egress did
not rise. A single restarted replica took 0.15 to 0.25 s. Neither includes handshakes or catch-up.

## Bursts

| Compressed bytes beside the reference load | Maximum |
|---|---|
| 2 MB in blocks of 32 KB, paced at 3 MB/s | 229 ² |
| 2 MB in blocks of 64 KB at 20 MB/s | 770 |
| 2 MB in blocks of 256 KB at 20 MB/s | 1,090 ² |
| 7 MB in blocks of 64 KB at 20 MB/s | 1,920 |
| The log rises to 2.3 MB/s | 239 ² |
| One block of 4 MiB | 4,044, with 544 jumps |

A relay sends about 4.6 bytes per log byte of large blocks, so its uplink sets these times. The last row misses the 3 s
promise: each hop stores the whole block before it forwards. The leader seals about 300 KB at most, so it does not arise.

## What went wrong

- **A starved replica attracted children.** It always had spare capacity, and each child had to find its lateness anew.
  Nodes now report how late their own timers run. Without that, the settled figures are 322 / 420 instead of 159 / 198.
- **A new leader moved 6,828 stripes.** Its delays made every old summary look better than the current parents. A
  candidate is now probed again first, and a parent's changed delay gets 600 ms to settle: 1,603 stripes, and p99 196
  instead of 298.
- **Honest peers were banned.** I assumed that encoding a rejected block again reproduces the shards that were received.
  It does not if the error is in the padding. Each shard's checksum is now kept.
- **Repairs fed congestion.** On a downlink of 1.2 times the log, doubled pulls displaced pushed shards, and the replica
  fell more than 3 s behind on 9 of 35 seeds (the message of commit 8f0112f miscounts 10). A congested node now pulls
  once and little, and a steep rise in loss must last two samples: 0 of 60.
- **A pause became a round trip.** One seed of 60 stalled a replica for over 6 s with no retry of a pull; a first reply
  that had waited out a pause could set the retry timeout. With samples capped, 0 of 150 seeds failed.
- **Standby entries gained little.** Keeping the voters' offers at hand should save a 220 ms round trip when all entries
  die. It moved p99 from 887 to 848 ms.
- **My limit of 1.7 bytes per log byte for a 4 MiB block was wrong** on about a third of seeds (up to 1.85). Parents
  finish such a block far apart, so a child pulls from the first and then receives the other pushes too. The test now
  allows the 2.0 that this implies.

## Open

The pacing rate is configured, not measured: a relay whose uplink is slower than its setting drops packets in a burst, and
its children repair elsewhere. Bursts of loss raise p99 to 250 ms, because parity is sized for independent loss.
