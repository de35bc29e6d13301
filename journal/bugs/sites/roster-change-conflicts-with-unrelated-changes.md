# A change of the roster exhausted its attempts on unrelated changes

**Found by** an independent tester (a model).

**How it showed.** `site retire` at a node 100 ms away failed while another client created 15 tokens a second. Of 64 concurrent enrolments with the label `site`, up to 39 failed.

**Cause.** Each plan scanned a whole table, the tokens or the roster, which made all of it a condition of the write. So did the rename of a site, the creation of a token for a site, and the rotation and revocation of a token.

**Fix.** Those plans scan a view whose reads are no conditions. They depend on the records that they found, and on one record per site that each conflicting change puts. That also closed a race between the foundings of one site by `fra` and by `fra-1`.

**Cost.** Two tables with at most one small record per site name. The previous release puts neither, so during an upgrade its concurrent changes are checked only as it checked them itself. A rename still conflicts with every change of an overlay.

**Test.** `TestUnrelatedChangesDoNotExhaustTheAttemptsOfADistantNode`, `TestConcurrentEnrolmentsDoNotConflict` and `TestConcurrentFoundingsOfOneSiteAgreeOnItsLabels`. The other tests of their file require the conflicts that must remain, and passed before too.
