# `--wait` passed with a dead `render` after its node lost its data

**Found by** an independent tester (a model). The manual had listed it as a limit.

**How it showed.** A `render` died, its site restarted with an empty data directory, and `apply --wait` exited with 0 while the file held the old route.

**Cause.** The registration existed only on that disk.

**Fix.** A node sends its file of registrations to every voter at each change, and again every 30 s. At each start it merges the newest copy of a majority,
if that is newer than its own file, which also covers an old machine image. A node with a new data directory counts for no `--wait` until then.

The first version sent changes on a 250 ms timer, and the tester's script killed the node within that time. A change now leaves before the local sync.

**Regression.** At first every directory without a current file counted as new, including each one of the third release. A second tester (a model) upgraded a site that reaches two of five voters,
and every `--wait` then failed. A new directory now gets its file before any data, so a store without one is known to be complete.
The first attempt took any index above 0 for data, but an empty store is at index 1; only a test with real processes showed that.

**Rejected.** A record in the log: a read-only token, or a site's key, would cause commits. A copy beside the bundle: that directory is often read-only.
The union of all copies without a revision number: a `render` stopped with Ctrl-C just before its node would come back as failed.

**Cost.** Each start makes one call to each voter. A site with a new data directory must reach a majority of the voters once before `--wait` counts it, and directly, because a relay would pass for the owner of a copy. The file has a new version,
so after a downgrade a node knows only running renderers. Voters of the third release refuse the calls, which counts as having no copy.
A registration can still be lost if it never reached a voter.

**Tests.** `TestRendererThatCannotConfirmFailsWaitAcrossRestarts`, `TestRenderersAreMergedOnlyFromANewerCopy`,
`TestOnlyANewDataDirectoryAwaitsTheCopiesOfItsRenderers`, `TestWaitCountsANewDataDirectoryOnlyAfterTheVotersAnswer` and `TestCopyOfRenderersSurvivesPowerLoss`.

**Going back.** A tester (a model) showed that a node of the third release, started on the new `renderers.json`, forgets a dead `render`. That release cannot be changed, and a second copy of the file
would exist only for it. The changelog's steps for going back therefore start with a check that no `render` is dead.
