# A site had the labels of whichever replica was first

**Found by** an independent tester (a model).

**How it showed.** Retiring the first replica of a site ended the site's overrides by label, and took it out of the canary ring. A label on a second replica was accepted and listed, but selected nothing.

**Cause.** Each roster entry had its own labels, and readers took a site's from one entry: that of the site's name, or else the first.

**Fix.** Each change of the roster writes a site's labels to all its entries, the region included; see [the design](../../site-labels.md). That covers `init`, `site add`, `site label` and `site retire`.

**Cost.** A label rewrites up to three entries. Replicas of one site can no longer have different labels, so a `sites.csv` that gives them two values is refused.

**Test.** `TestSiteKeepsItsLabelsWhicheverReplicasItHas`, `TestRowsOfOneSiteShareTheirLabels`, `TestRosterOfAnEarlierReleaseKeepsTheLabelsInEffect` and `TestConcurrentChangesLeaveNoSiteInconsistent` fail without the fix.
`TestScopedFollowerTakesTheLabelsOfItsSitesReplica` asserted that a site loses its labels when its first replica leaves. It now requires that the site keeps them, and that its scoped follower sees their later removal.
