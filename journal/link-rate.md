# Measuring the rate of a full link

## The problem

The 3 s promise broke at 40% random loss on all paths (17 s on real processes), under loss in bursts, after a full link, and when a route grew.
A site that had suspended push paced its pulls by loss and delay. Both have other causes than a full link, so three loss classifiers and five queue detectors
tried to tell the causes apart. Each wrong guess lowered the pace below the log. Several rounds of tuning had moved the failures between scenarios:
[correlated loss](bugs/gossip/correlated-loss-delays-site.md), [a longer route](bugs/gossip/much-longer-route-delays-site.md), [slow recovery](bugs/gossip/slow-recovery-after-full-link.md).

All figures are simulated seconds from `internal/harness/sim/overlay`, as median / worst of the seeds, unless they say otherwise.

## Option 1: one reliable stream

A `reliable.Conn` in the background class carries every block, beside a gossip site with the same link. It starts when that site is 500 or 300 ms behind.
The table has the worst actual lag, of 12 seeds. The first column is option 2, before its last constants were chosen.

| Scenario | Option 2 | Cold start, 500 ms | At 0.9 of gossip's measured rate, 500 ms | The same, 300 ms |
|---|---|---|---|---|
| A distant site after a full link | 1.7 / 2.0 | 2.1 / 2.2 | 2.4 / 2.5 | 3.4 / 3.9 |
| A much longer route | 2.3 / 2.3 | 2.4 / 2.5 | 2.8 / 2.9 | 2.2 / 2.6 |
| 25% loss in bursts | 1.2 / 1.5 | 2.6 / 4.8 | 2.6 / 5.4 | 2.5 / 5.5 |
| 20% loss and a full link | 1.1 / 1.2 | 1.6 / 1.7 | 1.7 / 1.7 | 1.6 / 1.7 |
| A burst on a narrow link | 1.1 / 1.4 | 1.8 / 1.9 | 1.9 / 2.1 | 1.5 / 1.7 |
| The link narrows, queue of 15 ms | 2.2 / 2.3 | 3.2 / 3.5 | 2.7 / 2.9 | 2.5 / 2.7 |
| The link narrows, 5% loss, queue of 500 ms | 2.1 / 2.3 | 2.0 / 2.4 | 2.0 / 2.4 | 1.9 / 2.4 |

Starting at the measured rate helps a link that stays narrow, and harms one that widens again. The stream's own controller reads delay and loss too, and fails under bursts.
It would also need a new protocol, and the paced pulls would have to stay for peers of the previous release. It was not built into the product.

## Option 2: measure what the link delivers (chosen)

The pulls stay, so the holder's side and the messages are unchanged, except that a reserved field of the summary now has the log's rate.
The receiver knows the size and the rate of every response. It alternates phases above and below its estimate, as BBR does, and takes the link's rate from the high ones
and the random loss from the low ones. [The design](../docs/design/gossip.md#a-full-link) has the rules.

The table has the highest reported staleness, and the runs past 3 s, of 100 seeds.

| Scenario | Before | Past 3 s | Now | Past 3 s |
|---|---|---|---|---|
| 40% loss on all paths | 5.65 / 8.93 | 100 | 1.99 / 2.83 | 0 |
| A distant site after a full link | 3.56 / 5.70 | 83 | 1.85 / 2.32 | 0 |
| A much longer route | 3.27 / 9.12 | 67 | 2.39 / 2.68 | 0 |
| 25% loss in bursts | 1.09 / 7.70 | 8 | 1.32 / 2.27 | 0 |
| The link of a distant site narrows, queue of 50 ms | 2.36 / 3.21 | 2 | 2.17 / 2.69 | 0 |
| The same, 15 ms | 2.35 / 2.86 | 0 | 2.40 / 2.93 | 0 |
| The same, 500 ms | 2.33 / 2.78 | 0 | 2.45 / 2.95 | 0 |
| A burst on a narrow link with pauses, queue of 15 ms | 2.06 / 2.86 | 0 | 1.83 / 2.59 | 0 |
| The same, 500 ms | 1.67 / 2.30 | 0 | 2.21 / 2.45 | 0 |
| Starved hosts whose feeders restart | 2.09 / 3.25 | 1 | 2.07 / 2.89 | 0 |

The other simulations of a site's inbound link also pass on 100 seeds. The worst seeds of a narrowing link are within 0.1 s of the promise.

On real processes, 40% loss on all paths with 40 ms each way gave at most 1.2 and 1.6 s of lag in two runs of 35 s, on two late drafts.
The ordinary path was compared only in the simulator, where its latency and bytes did not change beyond the spread of the seeds. Six runs of the `local` profile
were stopped by a timeout that was too short, and gave no figure.

### What each part gains

Each row changes one thing in the draft of that moment, so rows compare only within themselves. They have 6 to 12 seeds unless they say otherwise.

| Change | With it | Without it |
|---|---|---|
| A minimum rate from the log's rate | A distant site after a full link 1.9, longer route 2.3, 40% loss 2.2 | 10.7, 14.5 and 20.4 |
| The holder reports that rate, where only the recent peak of arrivals served | The link narrows: 2.6 to 2.8 | 3.7 to 3.8 |
| The same, where a fixed 650 KB/s served | Longer route 2.3, bursts 1.2 | 3.4 and 3.6 |
| The same, where the receiver estimates it from the blocks that it sees. This is the fallback among older peers. | Long queue 2.6, bursts 1.25 | 2.9 and 1.5 |
| A low phase that delivers as much as a high one counts as no loss, with shards matched to their pull | The link narrows: 2.3 to 2.6 | 2.6 to 3.9 |
| Pulls no longer wait out the queueing delay | Long queue with pauses 2.3 | 3.0 |
| Suspending when half a round trip of bytes is missing, instead of a whole one and 100 ms | Pauses 1.65 to 2.1 | 1.85 to 2.35 |
| Suspending for a stuck block, however little is missing | Long queue with pauses, worst 2.6 | 4.7 |
| The first phase is a low one | Long queue: 1 of 100 past 3 s | 5 of 100 |
| A lower gain behind a long queue | Long queue: 0 of 100, worst 2.9 | 1 of 100, 3.2 |
| A host that pauses suspends only if its link is never idle | Starved hosts: 1 of 13 past 3 s | 4 of 25 |
| A host that pauses prefers voters as holders, and a low phase that delivers far more than a high one counts its loss | Starved hosts: 0 of 100 past 3 s. Bursts: 0 of 100. | 4 and 1 |
| Gains of 1.2 and 0.8, instead of 1.25 and 0.75 | Queue of 15 ms: worst of 100 seeds 2.8 | 3.07 of 64 |

### What failed

- **Several holders and timeouts.** The first draft kept the old choice of holder and the old timeouts. Responses of peers at different distances overtook each other, and a longer route expired
  every pull. Both counted as loss, and the rate rose to 50 MB/s. Hence one holder, and no timeouts.
- **A windowed maximum of the delivery rate,** as in BBR. After a pause, shards leave the socket at once, and one such sample raised the rate by half. A median of three ignores it.
- **The minimum rate only in high phases,** as short trains. It floods a narrowed link less, but gained only 0.1 s there, and cost 0.5 s on the longer route and 5 s at 40% loss.
- **Cruising at the estimate between probes.** It gained 0.05 s on narrow links. Under heavy loss it left too few samples, and doubled the lag.
- **A minimum of 1.1 times the log, without a further allowance for loss.** 41 of 69 runs with heavy loss or starved hosts passed 3 s. Lost pulls and second attempts need their share.
- **Only low phases while a queue stands.** It changed nothing, because the evidence arrives after the queue has overflowed.
- **Sending repeated pulls at the low rate, or with more parity.** Neither moved the worst of 24 to 64 seeds.
- **No minimum rate behind a long queue.** It gained 0.08 s there, and took a longer route to 4.2 s.
- **Suspending for one gap.** On an idle log the arrival rate is near zero, so one lost heartbeat passed for a backlog. That made relays into leaves, and raised the fleet's median latency
  from 96 to 106 ms on three seeds of six. No freshness test showed it; `TestOrdinaryLossSuspendsNoPush` does now.
- **Removing the rule that adopts a repeated round trip above 750 ms.** A route that grew by 1.2 s reached 2.9 s instead of 1.6, so the rule stays.

A wrong guess: that packet trains could measure the link before any suspension. A token bucket passes a train at line rate, so that was not built.

### Size

| | Before | Now |
|---|---|---|
| Loss classifiers | Push, responses with calibration, correlated gaps | Push, and the comparison of two phases |
| Queue detectors | Queueing delay, proven queue, standing delay, steady round trip, uplink | Queueing delay, steady round trip, uplink, and whether shards arrive without a break |
| Signals that can lower the estimate | Loss, a short queue, a long queue, decay | The delivered rate |
| Constants in the package | 209 | 206 |
| Of those, for a full link | 34 | 30 |

The counts of constants take the names in `const` declarations outside tests. A later count of 2d8a7d4 gave 210, or 222 with those of the clock, which has moved to its own package.

On 100 seeds, `TestCongestionDoesNotRaiseParity` fails on two (37 and 59), with 2.4% and 2.2% where it allows 2%. The estimate of the pushed stream ignores every sample of the congestion.
That of the pulls takes a little of the overflow, which is about half of what is sent, for random loss. Freshness holds on both. The next section has the causes.

### Overflow that passed for loss

A trace of each phase, on a link with two thirds of the log's rate and no random loss, showed up to 20% of loss. It had four causes. The fifth row was found on the way.

| Cause | Change | Seeds above 2% of loss, with this row and those above it |
|---|---|---|
| Shards of push or of the previous holder took the room of a low phase | A low phase that lost no more than they delivered is ignored | 13 of 100 on that link, with a stricter draft of this rule |
| A gap expired while its pull was pending, and was pulled twice. The holder dropped the second pull. | One pending pull for each block | 2 of 200 |
| The first shards of a low phase met the queue that the high one had filled | Behind a queue, a low phase counts as full from 0.8 of a high one's rate, instead of 0.83 | 0 of 100 |
| The end of a suspension counted about 20 ms of queue as part of the path, so push's queue stayed under 30 ms | Only a delay above that threshold becomes part of the path | `TestCongestionDoesNotRaiseParity`: 5 of 200 before, 0 of 300 after |
| On a path of 1.2 s, the response to a pull from before the stream matched a later request, and ended all earlier ones | A shard answers no pull that is much younger than a round trip | The worst staleness of 100 seeds there fell from 7.1 to 1.6 s |

Every link simulation now passes 100 seeds. No detector or constant was added. The closest are still 40% loss on all paths, at 2.96 s, and a narrowing link, at 2.95 s.

These failed:

- **Ignoring every response of which nothing arrived.** It hid the second cause, and took the path of 1.2 s to 8 s.
- **The threshold of 0.8 without a queue.** Heavy loss then passed for overflow: 3.9 s under bursts, and 3.25 s at 40%.
- **The first rule only behind a queue.** Most seeds failed again.
- A wrong guess: that the empty responses were for blocks that had left the holder's window.

`narrow-link-flood` failed once on real processes, with 3.006 s in its last step, beside another scenario and without the fifth row. The cause was not found. That step then reached
1.0 to 1.3 s in six runs with all rows, and 1.0 to 2.2 s in six alternating runs without any.

### Cost

- A link that narrows below the log is flooded at the log's rate for up to 2.4 s, where the old design backed off within about 0.6 s. That is the price of recovering within one round trip if it widens again.
  A link that stays too narrow drops about a fifth of what is sent to it.
- Behind a queue of 500 ms the median peak is 0.1 to 0.5 s higher than before.
- The holder is probed every 50 ms instead of 100, and each summary has up to two more bytes.
- When the voters' followers stall, the p99 of 72 replicas was 634 ms instead of 595, as the mean of six seeds. The other scenarios of `BenchmarkScenario` differ no more than their seeds do.

## The ordinary path on real processes

`epilog-bench local --scenario steady:40s` on 32 cores, in the order of the rows. All six runs passed, and each took 82 s. The earlier timeouts came from `baseline:30s`, which shortens only the last window and so lasts over 140 s.
Each commit ran its own `epilog-bench`. A small trial of the new one with the old servers failed, because it preloads format 3. The commits differ in much more than the link control.

| Commit | Steal | p50; p99; p99.9, ms | A replica's cores: without; with reads | Bytes per log byte: replica; voter | A voter's packets/s | A replica's MiB |
|---|---|---|---|---|---|---|
| 2d8a7d4 | 0.8% | 154.5; 184.8; 205.5 | 0.102; 0.252 | 1.67; 1.75 | 1,696 | 155 |
| 53fcc628 | 0.5% | 153.6; 167.1; 181.8 | 0.091; 0.250 | 1.68; 1.88 | 1,894 | 166 |
| 2d8a7d4 | 0.1% | 153.3; 166.6; 184.6 | 0.084; 0.233 | 1.67; 1.74 | 1,690 | 155 |
| 53fcc628 | 7.2% | 154.6; 170.8; 186.9 | 0.092; 0.260 | 1.68; 1.88 | 1,885 | 166 |
| 2d8a7d4 | 12.9% | 157.5; 207.9; 224.4 | 0.087; 0.240 | 1.67; 1.74 | 1,676 | 156 |
| 53fcc628 | 0.2% | 153.0; 166.3; 182.3 | 0.083; 0.229 | 1.67; 1.88 | 1,899 | 166 |

A replica's latency, cores and bytes did not change. The lower median p99 is no gain: the emulator delivered 25,000 and 91,000 packets late in the two slow runs, and at most 6,300 in the others.
Two costs exceed the spread. A replica has 11 MiB more, and a voter receives 8% more bytes in 12% more packets. Neither was traced; the second may be [Raft's additional parity](admission-window.md#measurements).
