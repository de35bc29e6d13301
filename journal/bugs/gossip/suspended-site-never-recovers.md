# A site with packet loss or a longer route never recovered from a full link

**Found by** an independent tester (a model), as a regression since the third release. A site's link was limited to 2 Mbit/s for 1.5 s, beside 2,000 incompressible values a second.
With 15% random loss, or a round trip that had risen from 40 to 100 ms, its lag then grew for as long as the run lasted, to 16 s and more.
In the simulator, the start of 20% loss alone did that to a distant site.

**Cause.** A site that has suspended push raises the pace of its pulls only while the link shows neither loss nor a queue. It took any loss above 7% for overflow, and any
rise of the round trip for a queue. So the pace stayed below the log, and push resumes only without a backlog.

**Fix.** Loss and delay count only if a lower pace removes them.

- When responses lose more than the estimate, the pace falls below the rate that has arrived. The loss that remains is random, and the pace and the parity allow for it.
- A delay that does not fall for 600 ms, while shards arrive no faster than the pace, is added to the paths' own round trips. The next shorter round trip undoes that.

On real processes the lossy site now peaked at 3.19 s, and the one with the longer route at 2.4 s, in one run each. Drafts had 2.5 to 2.9 s, and 2.7 and 3.15 s. All were current again within 6 s.

| Attempt | Result |
|---|---|
| Trusting the loss that push had measured | 13 s in one of five runs at 20% loss, and up to 3.6 s when the loss had just begun |
| The fix, with the old count of skipped indexes | It took reordered shards for lost ones, which the limit of 7% had hidden. `narrow-link-catch-up` never recovered, with parity for 30% loss, and `narrow-link-flood` failed |
| Keeping the standing delay apart from the round trips | Up to 6.7 s on a route that was 200 ms longer, against 4.9 s |

**What remains.** The pace [rises slowly](slow-recovery-after-full-link.md).

**Cost.** A site whose link is narrow and queues for 50 ms peaks about 0.15 s higher in the simulator, because its own queue sometimes passes for a standing one. A suspended site now takes its share of a link that TCP keeps full.

**Tests.** `TestLossySiteRecoversFromCongestion`, `TestDistantSiteStaysFreshWhenLossBegins` and `TestSiteRecoversFromCongestionOnALongerRoute` reached 6 to 15 s without the fix.
`TestOnlyLossThatOutlastsALowerPaceIsRandom` replaces a test of the fixed limit on the loss. `TestNarrowLinkWithJitterWorksOffABacklog` guards the count.
