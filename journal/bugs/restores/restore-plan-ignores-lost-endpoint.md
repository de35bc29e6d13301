# `restore plan` ignored a named site of a lost history

**Found by** an independent tester (a model).

**How it showed.** A restore lost a `token revoke` that only a cut-off site held. A second plan named that site in `--endpoints`, and still left the token valid.

**Cause.** The command read only the endpoint with the highest index, which belongs to the newest history.

**Fix.** It reads the newest endpoint of each history.

**Test.** `TestPlanReadsAnEndpointOfEachHistory`.
