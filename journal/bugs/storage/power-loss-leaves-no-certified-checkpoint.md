# A power loss could leave a store without a certified checkpoint, and a vouch then waited for it

**Found by** the simulator, with seed 871.

**How it showed.** A site lost power just after a majority of the voters had lost their disks. It returned ahead of the voters, but with only an uncertified checkpoint and
a trimmed log. It could not supply its state, and the vouch waited for as long as it ran.

**Cause.** A store removed its certified checkpoint once the certificate of a later one was applied, without a sync of that block. The removal survived the power loss, and the certificate did not.
The real store did the same as the model. It removes a checkpoint that soon only on a full disk, after an import, or with a short `log-retention`.

**Fix.** The store syncs its log before it changes the list of checkpoints. The model does the same.

**Cost.** One more sync of the log for each checkpoint and each removal.

**Test.** `TestCertifiedCheckpointSurvivesPowerLossAfterARemoval` failed without the fix, on the real store with a simulated disk. It was not shown on separate processes.

The mutation step then found two syncs that no test needed. The test now also keeps unsynced removals, which detects the one in `dropHistory`. The one before a checkpoint's files is listed as redundant,
since `replaceCatalog` repeats it.
