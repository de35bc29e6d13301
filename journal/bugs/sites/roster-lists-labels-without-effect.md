# The roster listed labels that had no effect

**Found by** an independent tester (a model).

**How it showed.** The previous release had stored a label on a site's second replica. After the upgrade `site list` showed it, `site add --from` called its row unchanged, and it selected nothing.

**Cause.** Both commands took the stored labels of each entry, not those in effect for its site.

**Fix.** The node lists the labels in effect.

**Cost.** Such a label no longer shows, so an operator has to take it from `sites.csv`.

**Test.** `TestRosterOfAnEarlierReleaseKeepsTheLabelsInEffect`.
