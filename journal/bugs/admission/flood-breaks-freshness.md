# A flood of writes left a connected site more than 3 s behind

**Found by** the model that designed [admission](../../admission-spare-cpu.md), which documented it as a limit. A later review listed it as a broken promise.

## How it showed

The new scenario `narrow-link-flood` gives one site a link with a quarter more than it receives at the rated load: 6.8 Mbit/s, or 9.5 with 5% loss.
At 9de40e7 that site passed 3 s about three seconds into a flood of eight times the load. It did so again beside one transaction of 7 MB.

## Causes

1. **A real link drops packets, and the model of admission queued them.** An overflow took a part of every block. The push of new blocks then kept most of the link,
   so the old ones were repaired only with the spare part. In the overlay simulator a burst of 0.7 s left the site up to 5.5 s behind.
2. **The limit started at 4.5 times the rated load,** and reached the floor only at a queue of 1 s.
3. **Nothing bounded the log that is sealed before a report can arrive.** In the model, a site that slowed down from 50 to 1.25 times the load in a flood fell 43 s behind.
4. **Staging never went below 1.75 times the rated load.**
5. **A site that missed blocks for a second stopped counting** until it had been current for a second. In a flood it never would be.

## Fix

- A replica whose link is full [suspends push](../../../docs/design/gossip.md#a-full-link) and pulls in order. The simulated burst now peaks at 0.8 to 1.8 s.
- The headroom is 1 instead of 2.5, and writes reach the floor at 500 ms of queue. Both had been measured before, and rejected for speed.
- The write limit is at most 3 s of the rated load divided by the delay of the feedback.
- Staging falls to [what small writes leave of the floor](rated-load-in-batches-refused.md).
- A site counts whenever it follows the log within 3 s.

| Highest staleness on real processes, one run each | No loss | 5% loss |
|---|---|---|
| A cold flood | 1.8 s | 1.0 s |
| The link narrows from unlimited during a flood | 2.2 s | 1.5 s |
| A transaction of 7 MB beside the rated load | 1.1 s | 1.0 s |

A second experiment stopped a site's process for 98 of every 100 ms, in the middle of a flood. Its staleness peaked at 4.4 s at 9de40e7, and at 1.1 s now. With 8% of its core left, neither build passed 1 s.

## What failed

- Pulls were first limited by a window. Each summary released five blocks at once, which overflowed a queue of 50 ms, and a distant site stayed 1 to 2 s behind. They are paced now.
- Pacing by the mean arrival rate never let a site on a wide link return to push. It uses the recent peak.
- A leaf whose process kept pausing suspended push when its feeders died, and fell 3 s behind. Suspension now needs working parents, and a process that does not pause.
- That peak was then still the one from before the link narrowed, and a real run passed 3 s. It now starts again at each suspension, and the bound went from 3.5 to 3 s.
  `TestLinkThatNarrowsDuringBurstStaysFresh` fell from 1.8-4.1 s to 1.3-2.6 s over six seeds.
- A bound of 2.2 s of the rated load allowed only 2.9 times that load, for a lag of 1.2 s in the model.

## Cost

With sites on the roster, the peak write rate is about 3.9 times the rated load at a round trip of 260 ms, and under 6 in one region. It was up to the fixed limit, about 17.
The flood of the second experiment was admitted at 18,500 changes a second instead of 66,000, in two runs each.
In the model a rule set of 7 MB on an idle fleet takes 1.8 s instead of 1.1, and an incompressible one 5.5 s instead of 2.4. The unit tests of these rates were changed to the new ones.
A site that returns, or is briefly 0.5 s behind, holds writes at the floor for that time. A distant site with only a quarter to spare can alternate between push and pulls, about 1 s behind.

## What cannot be fixed

A site whose link or core cannot carry the floor falls behind, because the floor is always accepted and no site may stop the others' writes.

## Tests

`narrow-link-flood`, `lossy-narrow-link-flood`, `TestNarrowLinkRecoversFromBurstInOrder`, `TestReplicaThatAppliesTheFloorStaysFreshInAnyFlood` and
`TestStagingLeavesALaggingSiteOnlyTheFloor`. Each failed at 9de40e7.

## The changed unit tests

An independent tester (a model) judged that the tests of pacing had been eased, from 15 times the rated load to 3.9. A model that had not written the change then ran the tests of 9de40e7 against it.
Every limit on the lag is unchanged and holds. Only their rates and durations fail, and those contradict freshness.

- News of a slower site takes 0.76 s in that model. At 15 times the load, 11 s of the rated load are sealed by then, which a site with a quarter to spare needs 9 s for.
- With the two constants that allow the old rates, `TestReplicaThatAppliesTheFloorStaysFreshInAnyFlood` reaches 3.8 s on a site that was always slow, and 7.8 s on one that slows down.

So the old rates were wrong, and the new ones are as tight: 3.9 against a limit of 3.95, and 1.8 s against 1.78. One change was not needed. `TestOnlyAReplicaThatKeepsUpCostsHeadroom` offers three times the load again, after a second to rise.
