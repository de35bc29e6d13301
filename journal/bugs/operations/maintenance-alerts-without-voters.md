# A site in maintenance alerted while every voter was down

**Found by** an independent tester (a model).

**How it showed.** With every voter down, `EpilogNodeDown` became pending for a site in maintenance.

**Cause.** The rule `epilog:node_maintenance` reads the list of sites from a voter, so it was empty.

**Fix.** The rule keeps its last result while no voter answers scrapes.

**Test.** The case "every voter is down" in `deploy/alerts_test.yml`.
