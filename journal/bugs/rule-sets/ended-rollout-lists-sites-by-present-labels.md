# An ended rollout listed sites that never had it

Found by an independent tester (a model).

**How it showed.** A site got the label `ring=canary` after an abort, and the aborted rollout's stage listed it.

**Cause.** The status applied the selectors to the present roster.

**Fix.** A site that was added after the end is left out. One that only a label selects, and whose roster entry has changed since the end, is in `uncertain_sites`. A wait for the abort covers both lists, as before.

**Rejected, without building it.** The record could store the names at the end, which would be exact. That is 18 kB for 900 sites, in each of up to 500 ended records, which every node reads when it loads the overlays.

**Cost.** A canary whose maintenance is switched after the end becomes uncertain, although its labels are the same.

**Later.** This missed a site that [lost its label](ended-rollout-forgets-relabelled-site.md).

**Test.** `TestEndedRolloutKeepsTheSitesOfItsStages`.
