# A lagging site took the reserved rate from large transactions

**Found by** an independent tester (a model), as a regression of [the fix for floods](flood-breaks-freshness.md). On real processes, with a quarter to spare on one site's link,
a rule set of 7 MB took 7.4 s beside the rated load. The manual promised about 4 s. That site was never more than 0.9 s stale.

**Cause.** The reserve fell to nothing at a queue of 400 ms, although the promise is 3 s. A round trip of a second counted as such a queue for good.

**Fix.** The reserve now ends at a predicted lag of 1.9 s, or 1.5 s once the queue has stood for 4 s. The same margin decides whether a transaction of more than a second
of the floor may use it. While a site lags, the limit of staging counts compressed bytes: its minimum had allowed 1.47 times the rated bytes of incompressible values.

| Beside the rated load, one run each | Before | Now |
|---|---|---|
| A rule set of 7 MB | 7.4 s, 0.9 s stale | 3.5 s, 1.2 s stale |
| 22 MB | Not run | 1,900 changes a second, 1.5 s stale |
| 7 to 11 MB that do not compress | Not within 19 s, 1.3 s stale | 7 MB in about 18 s, 2.4 s stale |

The runs of the last column had 1.4 s in place of 1.5 s, and the 18 s are from the attempt below.

**What failed.** One limit of 2 s, however long the queue stood, held the site at 2.2 s through a long import, and one run of three reached 3.4 s.
Letting any transaction use the floor up to that limit gave a lag of 3.0 s in the model.

**What cannot all hold.** Let a link carry 1.25 times the rated load. Writes at the floor take 1.1 and the reserve 0.75, so the site's lag grows by (1.85 - 1.25) / 1.25 = 0.48 s each second.
No schedule keeps it within 3 s for more than 6 s, which is 11 MB of staging. One of the three must yield after that.

- Refusing small writes down to 0.5 would meet the letter of all three, since the total load is above the floor. But an import would then delay an urgent block, and the floor has always been theirs.
- A report names only the slowest site of its subtree. So the leader cannot give up on one site and still protect the next.

Staging yields. `TestStagingGetsThreeQuartersOfTheRatedLoadWhileASiteLags` is still expected to fail.

**Cost.** A large transaction can put a site with a narrow link 2.4 s behind, instead of 1.3 s. Small writes are held at the floor until it has recovered.
A large incompressible transaction gets a sixth less while a site is far behind, and that case of `TestAdmissionFollowsTheReportedLag` has the new rate.

**Test.** `TestStagingKeepsItsRateAndTheSiteFresh` runs the sequencer against a modelled link. Before the fix, its rule set got 1,250 changes a second, and an import with a distant site 860.
