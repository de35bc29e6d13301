# A distant site can briefly pass 3 s after its link was full

**Closed** by [measuring the rate of the link](../../link-rate.md). The rest of this entry describes the design before that.

**Found by** the model that fixed [sites that never recovered](suspended-site-never-recovers.md), in the simulator.

**How it shows.** The link carries 2 Mbit/s for a second, beside 1.5 MB of log a second. If the route also becomes 200 ms longer, 10 of 24 runs pass 3 s, by up to 1.9 s. With 60 ms, 5 of 24 do, by up to 0.35 s.
With 5 to 20% loss in place of the longer route, 3 of 150 did, by 0.1 s. A pausing site on a narrow link with a queue of 5 ms reaches 3.1 s in 1 of 12 floods. Every run recovered.

**Cause.** The pace of the pulls starts at the rate that every link must carry, and gains a fifth in each round of feedback. This log needs over twice that rate.

| Attempt | Wide link | Narrow link |
|---|---|---|
| A gain of 1.7 after 500 ms without overflow or queue | Peaks 0.1 to 0.5 s lower | Up to 0.3 s higher, and more runs past 3 s |
| A gain of 1.7 or 2.2 while the backlog grows | Up to 1.5 s lower, but most runs on the longest route still failed | Up to 0.5 s higher, and more runs past 3 s |
| Keeping a holder while its rate rises | No clear change | No clear change |

A site cannot tell a link that has widened from one that is still narrow without overfilling it, so each faster rise cost the narrow link what it gave the wide one.

**Test.** `TestDistantSiteStaysFreshAfterItsLinkWasFull` is expected to fail.
