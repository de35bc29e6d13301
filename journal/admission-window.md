# A window instead of rate limits

## Problem

Three quarters of a large publication's time was pacing. The leader estimated a rate, started from constants for the worst link, and raised the estimate by at most one rated load in each round of
feedback, which took 0.76 s. A separate rule then capped the rate at what a suddenly slower site could survive. Around these had grown a floor, a copy of it for staging, a reserve with two limits on the lag, a
prediction of the drain time, and rules for short transactions, single batches and series of batches.

## Design

What endangers a site is the amount of log on its way, not the rate. So the leader now bounds that amount, and the sites confirm it as they apply it. [The design page](../docs/design/admission.md) has the rules.

**The choice that sets the speed.** With feedback that takes a round trip, a window of *W* gives *W* for each round trip, and leaves *W* to a site that suddenly slows down. The promise covers a site that is left
with 0.69 MB/s, so *W* is at most about 1.65 MB, and the rate 6.6 MB/s at 250 ms. The scenario `narrow-link-staging` narrows a link at that window, and reached a staleness of 2.69 and 2.71 s (1.91 s with 5% loss, whose link
is wider). So there is no room for more.

| Option | Verdict |
|---|---|
| Start at a rate that each site reports for its link | An earlier prototype took 0.94 s for 7 MB. It is safe only while the link stays as it was. |
| Let the window grow without a bound, as TCP does | At the fixed limit of 12 MB/s, a site that drops to the least link would be about 5 s behind. Doubling the guaranteed rate shows what it would gain: 0.99 s for 7 MB and 2.3 s for random values, against 1.25 and 4.0 s. |
| **Grow it on confirmation, up to what the least link applies in 2.4 s** | Chosen. The promise stays as it was, and an operator with wider links gets the rest by stating a higher guaranteed rate. |

Going beyond that bound at the default rate needs large transactions to travel beside the log, so that small writes do not wait for them.

## Roofline

Six replicas on the emulated network, beside the rated load, which takes 0.55 of the 6.6 MB/s. The last confirmation and `--wait` need 0.3 s after the last fragment. The command's own time is not included.

| Replaced | Log with previous values | Roofline | Log without them | Roofline |
|---|---|---|---|---|
| 7 MB | 3.2 MB | 0.75 s | 1.6 MB | 0.5 s |
| The same, random | 14.6 MB | 2.6 s | 7.3 MB | 1.4 s |
| 100 MB | 44 MB | 7.5 s | 22 MB | 3.9 s |

A trace of the leader shows staging at 2.6 s of the 3 s window, with confirmations 290 ms old on average: 4.9 MB/s of the possible 6.1. The rest is the 5% left to writes, half a mark, and lost reports.

## Measurements

`epilog-bench publish` on 32 quiet cores, with previous values still in the log. The figures of 7 MB are the medians of three alternating runs of three publications each; the others are single runs.
Figures marked † are from eight cores of a busy machine.

| | Before (1d566645) | The window | Also more parity (84dc974b) |
|---|---|---|---|
| 7 MB | 3.64 s (3.64 to 3.82) | 1.41 and 1.25 s | 1.25 s (1.25 to 1.33) |
| The same, random | 12.1 s† | 4.00 s | 3.57 s |
| 100 MB | 44.4 s† | 14.3 s, of which about 9 are staging | 14.4 s |
| One-key p99 beside 7 MB, over the steady one | 1.21, 1.23, 1.34 | 1.55, 1.48 | 1.08, 1.50, 1.51 |
| The same beside random values; beside 100 MB | 1.63†; 1.49† | 1.68; 1.49 | 1.61; 1.37 |
| Accepted of 30,000 changes/s, at the default rate | 11,140/s | 26,404/s | 24,273/s |
| The same beside a replica on 2 Mbit/s | | 25,963/s | |
| Another token's p99 beside 40,000 random changes/s | 737 ms | 411 ms | 715 ms |
| 30,000 changes/s at ten times the guaranteed rate, 12 replicas | | All, 632 ms (15 s) | 99.9%, 619 ms (60 s) |
| 8 MB/s of random values, likewise | | All, 340 ms (15 s) | All, 265 ms (60 s) |

The 0.1% were not sent in time; none was refused.

Once previous values had left the log and the command was faster (829d85e2), one run on eight cores of an overloaded machine took 0.97 s for 7 MB, 2.00 s for random values and 8.0 s for 100 MB, with a
one-key p99 of 1.35, 1.37 and 1.92 times the steady one. Its flood could send only 55% of its load, and the other token's p99 was 1,116 ms.

**The tail beside a publication is not a queue.** The median moves by 0 to 8 ms. Instead a single region now and then gets one block about 85 ms late, and with it every later block. We suspected Raft's
large messages, whose parity allowed a retransmission once in a thousand fragments, at a point estimate of the loss. With 10^-5 at a pessimistic estimate, eight publications in a row had no such delay, and a p99 of 1.13 times the steady
one. But it returned in two of the next three runs, so that was at most one cause. The next suspect is a block that gossip has to pull.

**The tails of the flood and of the tenfold load are before the commit:** their commit p99 is as long as the whole. In these runs the leader and the load generator each had four threads for 20,000 to 27,000 HTTP requests a second,
and the generator could not send up to 4% in time. It now has every core. Which of the two set the tail is not known.

## What failed

- **The guaranteed rate's burst came on top of the window.** In the model a flood saved up 750 ms of it while the window admitted everything, and spent it once the window was full: 2.79 s of lag. A flood now uses up the burst.
- **A window alone oscillates.** It admitted a whole window at once, the first confirmations of each burst showed no queue, and it grew again: 0.98 s of sustained lag at a site that carries three times the rated load. Spreading each
  account's use over the round trip gave 0.83 s, growing by a quarter after a queue removed that case, and a minimum of 0.4 s instead of 1 s brought the slowest site under 0.5 s.
- **In one region the window would never be full,** so it would not grow, and its pace would stay at that of the initial size. No block now counts as confirmed within 150 ms.
- **The size of a fragment came from the last block's compression.** Repetitive small writes made that ratio 20, and the next fragments were several times too large. Staging and expiry now each measure their own.
- **The reserve could not go.** Without it, a site with a quarter to spare leaves a rule set at most a quarter of the rated load, so a rollback of 7 MB would take 8 s or more instead of 4.

## A replica below the guaranteed rate

One site on 2 Mbit/s cut every writer's peak to a third, and was stale anyway. The reports carry only the slowest replica of each subtree, so the leader cannot leave one out without losing those behind it. The replica decides instead.
It needs no estimate of its link: the leader sends no more than the guaranteed rate while a replica is far behind, so one that is outside the promise and still falls behind is too slow.
With that rule alone, the peak beside such a site was 12,267 changes/s against 13,203 without it.

A series of large incompressible batches cannot both keep the guaranteed rate and leave a narrow site fresh. Each batch now waits for the site within its default timeout, as a single one did. A series that lasts still wins, and the site then raises its alarm.

## Fault scenarios

`narrow-link-flood`, `narrow-link-staging`, their lossy variants, `flood-without-voters`, `floor`, `overload`, `unversioned-overload` and `heavy-loss` passed unchanged.

**`narrow-link-catch-up` failed in its one run,** at 84dc974b on a busy machine. Its narrow site caught up and stayed fresh, but one read at a voter had no response within 3 s. We first suspected a lost HTTP request. The read
was of a state 13 s old, which a node rebuilds by replaying the log, one at a time. Other such reads of that run took 0.8 to 2.1 s, also over etcd's protocol. That slow replay is not fixed.

## Changed tests

- The model of a fleet now runs the real limiter, with the real guaranteed rate and its burst. It had assumed a floor of a fifth of the rated load, without a burst. So the lag of a host that runs below the guaranteed rate for 8 s may be
  2.7 s instead of 1.5, and that of a host at exactly that rate 1.6 s instead of 1.5. With the real rate but no burst, the old controller reached 2.14 s in the first case.
- Incompressible log now costs what it takes on a link, which is a quarter more. A site with three times the rated load may take 7.0 s for a random rule set instead of 6.3. The other durations were tightened.

- A series of batches over 1 MiB used to get the guaranteed rate while a site lagged. With values that do not compress, that contradicts keeping a narrow site fresh, so it is now a known issue. Batches of JSON had lost it too: 1,000
  versioned keys three times a second took 4.6 s each instead of 0.28 s. The 1 MiB is therefore measured after compression, from a sample of the transaction's own values. The density of the last staged fragment would not do, since it may be another transaction's.
- A replica that one long burst of loss had excluded stayed excluded for five minutes of light load, so the next flood did not wait for it. Now only a second shortfall excludes a replica that is current. A replica that really is too slow therefore slows two bursts, not one.

## Not measured

One-core hosts, and a large fleet. There, some replica's report of each mark is nearly always lost, so the confirmations should trail by one or two more marks, and the rate be 10 to 20% lower.

## Three runs of the bursts

`epilog-bench publish --replicas 12 --cases flood,tenfold,random-8mb` at dfaf44ac on 32 cores, with bursts of 60 s. All three passed. Each cell has the accepted share, the p99 and the commit's p99, in ms.

| Run | Wait for the hypervisor, in core-seconds | Flood; the latencies are another token's | Tenfold | 8 MB/s of random values |
|---|---|---|---|---|
| 1 | 65 | 13.7%, with 1.6% unsent; 873; 872 | 99.2%, with 0.8% unsent; 485; 500 | All; 264; 120 |
| 2 | 9 | 17.6%; 734; 701 | All; 282; 241 | All; 263; 121 |
| 3 | 3 | 19.6%; 485; 406 | All; 236; 118 | All; 265; 124 |

The tenfold load and the random values meet 500 ms. **The flood misses it in two runs of three.** Its tail is still before the commit, although the load generator now has every core, and it grows with the wait for the hypervisor.
That suggests the leader's CPU time for refusing requests; no profile has confirmed it.
