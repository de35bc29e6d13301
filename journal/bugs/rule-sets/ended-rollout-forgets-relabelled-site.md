# An ended rollout omitted a site that had lost its label

Found by an independent tester (a model).

**How it showed.** After its canary got another label, a finished stage said that it "adds no site".

**Cause.** Only the sites that the selectors pick now could be uncertain.

**Fix.** For a stage with a label, every site whose roster entry has changed since the end is uncertain.

**Cost.** A site that never had the label is named as uncertain after any change of its entry. The CLI of 40c47cac ignores `uncertain_sites`, and so omits such a site.

**Test.** `TestEndedRolloutNamesASiteThatHasLostItsLabel`.
