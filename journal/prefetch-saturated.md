# The prefetch where every site is saturated

## Problem

[The prefetch at each site's own pace](prefetch-own-pace.md) was slower than the log when all sites were short of CPU at once. The suspected cause was that the log overtook attachments while the sites fetched them.

## Measurements

`epilog-bench publish --cases 100mb`, with a whole fleet confined to a few cores. Each cell has the seconds of the command, and the one-key p50 and p99 in ms.
On the dedicated machine, the four builds ran side by side on six cores each. On the shared one they took turns on five cores, beside other work.

| Machine, replicas | The log (66154eb9) | The prefetch (72e8b7f3) | With runs and pauses | Also with slower inclusions and growth |
|---|---|---|---|---|
| Dedicated, 26 | 37.4; 587, 1,454 | Cut off | Cut off | Cut off |
| Dedicated, 26 | 25.8; 401, 779 | 37.1; 391, 1,115 | 37.6; 376, 960 | 38.8; 294, 872 |
| Dedicated, 29 | 31.5; 471, 1,030 | 47.9; 611, 1,660 | 44.6; 457, 2,557 | 47.9; 487, 2,122 |
| Shared, 33 | 33.9; 601, 1,699 | 33.8; 464, 1,857 | 34.2; 382, 1,103 | 34.4; 284, 1,128 |
| Shared, 33 | 22.9; 377, 672 | 34.0; 383, 1,273 | 33.1; 329, 987 | 30.2; 296, 939 |
| Attachments that the log overtook, of about 490, in the last four rows | | 91, 445, 35, 13 | 15, 62, 16, 10 | 14, 82, 15, 0 |

"Cut off" means that the run's limit of 115 s ended it. Two earlier rounds with six fleets at once overloaded the machine, and every build failed.

`saturated_test.go` models one such site with the real sequencer and the real `prefetch.Core`. Its blocks and attachments share one queue, and it stalls once for 2 to 3 s. Three seeds, 60 MB:

| | The log | The prefetch | With runs and pauses |
|---|---|---|---|
| Seconds | 11.5, 10.9, 11.6 | 18.1, 18.4, 19.3 | 15.2, 17.4, 17.4 |
| MB that the site received | 14.6 | 24.8, 26.0, 26.1 | 15.0, 17.0, 17.1 |
| Seconds if no request succeeds | | 12.8, 12.2, 13.0 | 15.7, 15.7, 16.1 |

## Causes

1. **Overtaking sustained itself.** A skipped attachment did not postpone the next, so the log ran at the full window, and dropped each attachment while the sites fetched it. It now skips a run at once, and then pauses.
2. **A position that had fallen earned no time.** Only the first confirmation of an attachment postponed the overtaking, so the log overtook a site that counted again, however fast that fetched. Now the inclusion does.
3. **Sites that pace themselves are slower than the log.** This was the larger cause, and the guess above was wrong: with almost nothing overtaken, the time stayed the same. A site yields when its blocks are 80 ms late,
   whereas the log keeps a queue of 250 to 450 ms. The model's site uses about 80% of its capacity.

The third cause is the price of timely blocks, so such a fleet must keep the log. The leader had compared the log with the announcements, which saturated sites never match. The next attempt required four times their duration instead of 1.25,
and judged after 18 round trips instead of six. The large gains were all at stagings of about 48 s or more, and the losses at 23 s or less. A factor of three after 12 round trips still started a prefetch, and took 39.6 s beside other tests.

With that rule, one run on the shared machine started no prefetch, and took 27.5 s, with a p50 of 388 ms and a p99 of 769.

**What it cost.** Moderate stalls keep the log, so the gain from 18.5 to 14.8 s on 67 hosts is probably lost. A prefetch starts about 3 s later. Hosts that stall in turn were not measured again.

## The higher threshold was removed again

It is in aaa515b6. The two thresholds favor different fleets, and the leader cannot tell those apart:

| Fleet | A prefetch from 1.25 times | The log, as from 4 times |
|---|---|---|
| 67 real one-core hosts, of which three stall in turn | 14.1 to 15.4 s | 18.5 s |
| The model, 70 sites of which three stall | 27 to 34 s | 48 to 56 s, until a prefetch starts |
| Every site saturated, on one machine | 33 to 48 s | 23 to 34 s |

Real fleets have had the first two shapes, and the runs with [901 and 496 replicas](full-fleet-tail.md) used 1.25. The higher threshold has run on neither. So 1.25 stays, with the two fixes of overtaking, which those runs did not have.
The third row is a known issue. A second position in the reports, such as the median's, would tell the fleets apart.

## Not adopted

Inclusions at the rate of the announcements instead of twice that, together with half the growth of a busy site's window, are the last column. They lowered the p50 by up to a quarter and left the p99 unclear.
Both slow the recovery after a stall, which was not measured.

## What remains

- A fleet that is evenly saturated gets a prefetch, and loses by it. The reports carry only the least position, so the leader cannot tell that fleet from one whose hosts stall in turn.
- A site cancels its requests when its blocks are 350 ms late, and fetches again what was already in its queue.
- The leader's estimate of the compression was 55 times too low for values whose last three quarters are zeros. Such data starts a prefetch too readily.
