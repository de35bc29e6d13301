# A flood delayed a distant site with a lossy, narrow link and a long queue

**Found by** the model that [paced the responses](responses-overflow-short-queue.md), in the simulator. With 5% loss and a queue of 500 ms, 18 of 400 runs passed 3 s, by up to 0.4 s.

| Cause | Fix |
|---|---|
| One pull in twenty was lost, and its repetition took 0.9 s | A paced pull is sent twice. The holder ignores the copy while the response is queued |
| A suspension halved the estimate of the loss, so first responses were incomplete | It keeps the estimate, which [responses correct](suspended-site-never-recovers.md) |
| A pausing site with one parent proved its queue too late to suspend push | Late replies of one peer count separately if they arrive at different times |
| If the probe that ends the push was lost, the push filled the link for another second | It is sent twice |

With these, 1 of 800 runs passed 3 s, at 3.02 s. The mean peak fell from 2.53 to 2.15 s when the link narrows, and from 2.09 to 1.72 s with pauses. The tests of starved hosts passed on 60 seeds.
Both were measured before the rules on standing delay and reordering were added. What remains is part of [an open bug](slow-recovery-after-full-link.md).

**What failed.** More parity for each further attempt removed the last failures with loss, but added 0.15 s on links without loss. Staying suspended while the queue is long changed almost nothing.

**Cost.** About 50 more small datagrams a second from a site whose link is full. A reply has a further optional byte. An earlier release would answer both copies of a pull, so it gets only one.

**Test.** `TestDistantLossyLinkWithALongQueueStaysFresh` replaces two expected failures, with their seeds and three more.
