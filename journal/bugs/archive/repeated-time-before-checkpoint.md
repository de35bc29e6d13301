# A restore to a repeated time included the bad change if a checkpoint followed the step

**Found by** an independent tester (a model). The clock stepped back just after a bad write, and `--at` with that write's time planned a state with it and 200 more.

**Cause.** The search for a second pass of that time began at the chosen checkpoint, which was itself in the second pass.

**Fix.** The plan also looks at the log since two checkpoints before that one. It reads only the tables whose names have passed the time, which is normally none.

**Test.** `TestTimeThatWasPassedBeforeTheLastCheckpointIsRefused`.
