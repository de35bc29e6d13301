# A cut-off voter silenced a site's alerts

**Found by** an independent tester (a model).

**How it showed.** By reading, and then in `promtool`: a site stayed down after its maintenance ended, and `EpilogNodeDown` never fired.

**Cause.** The rules accepted `epilog_site_maintenance` from any voter, and a cut-off one exports its old state.

**Fix.** Only the voter with the highest applied index counts.

**Rejected.** Only the leader, or only fresh voters: every site in maintenance would alert during an outage of the majority.

**Test.** The last case of `deploy/alerts_test.yml`.
