# A route that becomes much longer can delay its site

**Closed** by [measuring the rate of the link](../../link-rate.md). The rest of this entry describes the design before that.

**Found by** an independent tester (a model), with [a constant long round trip](long-round-trip-keeps-site-behind.md), which is fixed.

**How it shows.** In the simulator, beside 2 MB of log a second, a round trip that rises by 1.2 s gives 3.4 to 5.3 s of staleness once. With 600 ms more, and a full link for a second 10 s later,
five of six runs peaked at 3.2 to 3.7 s, and one at 14 s. All recovered. Before that fix, such runs reached 17 and 26 s.

**Cause.** Below 750 ms, only a delay that stands for 600 ms counts as part of the path. Replies of peers whose new round trip is already known interrupt that interval. The other peers' minimums rise slowly,
and meanwhile the pace falls to drain a queue that does not exist.

**Failed attempts.** Each looked for the standing delay in the replies of the one peer that gets the pulls. Without them, 23 of 24 runs passed 3 s.

| Attempt | Runs past 3 s | Narrow links, of 460 runs |
|---|---|---|
| That peer's excess instead of the common estimate, with a tolerance of 5% | 1 | 45 past 3 s instead of 40 |
| Its round trip, without a tolerance | 3 | 45 |
| That as a second detector, for an excess of over 100 ms | 4 | 41 |

None was kept. Each took the full queue of a narrow link for the path more often, and that link is likelier than this route.

**Not tried.** Accepting any repeated round trip as the path's own. The full queue of a narrow link repeats too, so that needs a further signal.

**Test.** `TestSiteStaysFreshWhenItsRouteBecomesMuchLonger` is expected to fail.
