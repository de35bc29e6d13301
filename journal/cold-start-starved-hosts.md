# Starved hosts in a fleet of empty replicas

## Problem

In [the cold start of 496 one-core replicas](full-fleet-cold-start.md), the median was current after 160 s, and the last needed over 372 s. The aim is 300 s, and then 200.
The last hosts had lost 45 to 66% of their core, sent up to three times what they received, and resumed gossip in the middle of the download.
[One fix](bugs/catch-up/starved-replica-serves-its-peers.md) had followed, but had not run on such hosts. "Before" below includes it.

## Result on real hosts

67 one-core virtual machines, 3 GB, the reference load and network. A real-time thread took 50, 55, 60 and 66% of four of them. One run of each build on the same hosts, so differences under about 15% may be noise.
"After" is commit 046d70bc, which also has other changes of those hours, among them cheaper checkpoints.

| Seconds until current | First | Half | 90% | 50% stolen | 55% | 60% | 66% | Copies from the voters |
|---|---|---|---|---|---|---|---|---|
| Before | 62 | 93 | 105 | 121 | 105 | 125 | 258 | 1.55 |
| After | 75 | 84 | 89 | 104 | 106 | 145 | 200 | 1.60 |

The slowest host without a stolen share took 134 s before: it lost a tenth of its core to the hypervisor, received 3 MB/s for a minute, and sent 1.5 GB. Afterwards the slowest took 91 s.
The host with 60% got slower, and we do not know why. It was 96% busy in the second run, and did not serve.

| The host with 66% stolen | Before | After |
|---|---|---|
| Download | 220 s, for 789 MB | 181 s, for 769 MB |
| Replay | 38 s | 19 s |
| Sent in the whole window, with acknowledgements | 130 MB | 48 MB |
| Idle during the download | 2 to 6% | 8 to 15% in the first minute, then 2 to 3% |

That host has about 0.27 of a core, after another 6% for the hypervisor. At the 46 ms for each MB of [a plain transfer](packet-size.md#roofline), 769 MB take 131 s of it. So its limit is about 145 s with the replay, and it took 1.4 times that.

The second run showed two faults of the new rules. Both are fixed, and the fixes have not run on such hosts.

- Gossip resumed 75 ms after the installation instead of near the end of the replay. The log began with heartbeats, so the first sample of the replay's rate was far too high. The sample now covers two seconds. So the shorter replay above is not due to this rule.
- For 35 s the starved host fetched 0.7 to 2 MB/s from as few as one source, with idle CPU. Our reading is that it had fallen below the rate that doubles its window, which then shrank with the rate. The larger window now stays while gossip is paused.

## The flow model

As of 046d70bc. Its hosts now have the steal of the large run, which varies by 40% from sample to sample. Sending takes the CPU first, and the sources of a receiver leave it 0.06 of a core idle, plus a tenth of its steal.
Those two constants were chosen from the run's idle times. The model does not count packets, so it shows only how the work is shared. One seed for each row.

| Seconds until current | Half | 90% | 98% | The last | Most that a host with over 50% steal served, in downloads |
|---|---|---|---|---|---|
| The real run, 496 replicas | 160 | 189 | 266 | Over 372 | |
| The model with that run's rules, 498 | 172 | 209 | 343 | 544 | 0.55 |
| Before | 171 | 209 | 344 | 556 | 0.54 |
| After | 179 | 185 | 236 | 524 | 0.07 |
| Before, 900 | 174 | 210 | 334 | 611 | 0.52 |
| After, 900 | 179 | 187 | 218 | 550 | 0.07 |

So the earlier fix changed nothing here. The model's last hosts lose 60 to 66%, and stay beyond 300 s under any rule, because it leaves them 2.2 to 3.4 MB/s beside a log of 0.6.
That agrees with the slowest host of the large run, but the real host above reached 4.3. **Whether the last of 900 meets 300 s therefore depends on whether some host loses over 60% throughout, and on its processor.**

## What changed

The model's figures are for 120 replicas, among which one loses 55% and one 45%.

| Change | Its own effect |
|---|---|
| A receiver's idle reserve rises with its lag behind the median neighbor, and falls if it is ahead. This replaces the bound of twice the received rate. | With 36 replicas, the last takes 184 s instead of 197, and the median 110 instead of 103. Together with the next three rows, the host with 55% takes 258 s instead of 374, and that with 45% takes 188 instead of 270. |
| The window is twice as large on a wide link | The host with 55% took 289 s instead of 321, and the median 178 instead of 184. On one machine it gained nothing. |
| After a refusal, one request goes first | On one machine, a receiver got up to 65 refusals a second before, and about 20 after. In the model it costs 3 s of the median. |
| A receiver sends what it has admitted within a few seconds, even if its rate falls | On one machine, sources had drained their backlog at 1 MiB/s, and three healthy replicas had taken 44 to 49 s for their snapshot, beside a median of 34. In the next run the last of them took 42. The model shows no gain. |
| A partition grows while no further chunk comes on offer | On one machine, the fleet had been idle for 6 to 8 s of 35, because only the starved replica held three chunks. They are now imported shortly before the others have arrived. The model shows no gain. |
| Gossip stays paused while a source with spare capacity delivers, and until the replay nearly ends | Not measured alone |
| The small calls of catch-up have one parity packet instead of four, and slow sources share 200 acknowledgements a second | Small packets fell by 43%; see below. A poll takes under 7 packets instead of 12. |

**Costs.** The first replicas finish later, and in the model the median does by 5 s. On open links twice as many copies cross into each region, 60 instead of 28 with 900 replicas, because a receiver asks a distant source sooner after a neighbor's refusal.
One small call in about 200 waits at 5% loss for a retransmission. With three or more sources, the last loss of a bulk response is repaired up to 20 ms later, also in a prefetch.

## Real processes on one machine

One voter on two cores, twelve replicas on three, and one replica on a core of which a real-time thread took 60%. The emulator's threads for a host ran on that host's core. For the starved one they spun for 50 µs for each full packet and
100 µs for each wake-up, as the real hosts' tunnel does. 1.2M keys, 3,000 changes/s, the reference network, and blocks of 40 ms as in a large fleet. These were temporary patches of the benchmark and of the leader, and the machine was shared.

| Build, three runs each | Median, in s | The starved replica, in s | Small packets of the median replica, in and out | Sent by the starved replica |
|---|---|---|---|---|
| Before | 40.4, 39.2, 34.7 | 49.3, 53.4, 46.3 | 47,800, 46,500, 44,400 | 32, 41, 24 MB |
| Only the transport's change, one run | 37.0 | 53.7 | 26,500 | 42 MB |
| After | 34.5, 37.6, 37.4 | 44.7, 50.5, 51.8 | 23,700, 23,100, 21,100 | 12, 14, 7 MB |
| With the last two fixes, one run | 29.6 | 45.4 | 22,400 | 13 MB |

**The times do not differ beyond the noise.** The download is only 220 MB, so little lag can build up, and a steady real-time thread does not trap a replica as a hypervisor does. This set-up was useful for counting.

| Where a byte's cost lies | |
|---|---|
| Duplicates and headers | 235 MB on the link for 221 fetched, in 160,000 full packets. Nothing is left to save. |
| The 958 MB of the large run | About 125 MB were log. We infer that the rest was the checkpoint, which that run's bursts had enlarged with patches and request records. A fresh one has 667 MB. |
| Bursts | 13 packets at the median replica, and 8 at the starved one |
| Epilog's own CPU, by `perf` | The scheduler's wake-ups 18%, sending 18%, receiving 22%, SHA-256 7%, reading and writing chunks 8%, deciding 3%. No part is worth a redesign while the tunnel takes twice the whole. |

## What failed

| Attempt | Result |
|---|---|
| A replica that lags by a sixteenth stops serving altogether | 30% of the model's fleet withdrew, since ordinary hosts lag by chance, and got no more for it. The median rose from 166 to between 178 and 184 s. |
| The partition grows with the download's progress | The voters sent 2.2 to 2.8 copies to 30 replicas, above the tests' 2. |
| Only a chunk's first offer restarts that growth | 2.3 copies of 30 GB instead of 1.1. Distant sources come and go, so an old chunk is often not on offer for a moment. |
| A receiver cancels its transfers at a source that has run out of CPU (89283238, removed by 22445e26) | The starved replica received 7% more bytes, and the model's current replicas were saturated as often. |
| Six times the jitter is discounted from the queueing delay, instead of three, with a reserve of 0.04 | No gain. We had expected congestion control to leave a starved host idle, but the real one was 95 to 98% busy. |
| Blocks of 5 ms in the set-up above | Misleading: resuming gossip then pulled hundreds of blocks, and its retries flooded a starved replica with 5 to 12 MB/s. With 40 ms that did not show. |

## What stands in the way

- **The starved host's CPU.** Only fewer bytes help now. It still fetches the log of its whole download, 100 MB of 769, then replays it and writes its checkpoints. Deferring that log and moving to the newest checkpoint
  would fetch about 15 to 30 MB for each minute instead of 36, and skip the replay. We estimate 30 s of the 200. It was not built.
- **Sources do not prefer a receiver that lags.** It only gets a full window.
- **The others' p99 while a third of the fleet is emptied** was not measured again. The host that set it had a mean steal of 27%, in episodes, and served between them like any other. A current source sees an episode only
  after it has admitted three seconds of work. A reserve that grows with recent steal is the next thing to try; it needs real hosts, because a real-time thread does not count as steal.
