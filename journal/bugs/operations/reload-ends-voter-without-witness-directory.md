# A reload ended a voter whose witness directory was gone

**Found by** an independent tester (a model).

**How it showed.** A voter without a leader, whose `DATA_DIR-witness` had been renamed, exited at SIGHUP.

**Cause.** The default witness then resolved to the bundle, which both the new and the returning program refused as a changed path.

**Fix.** A voter refuses a reload while its witness's directory is missing, since the next program would not vote. If the directory vanishes after that check, the next program keeps whichever default the previous one used.

**Tests.** `TestHandoverRefusesAMissingWitnessDirectory` and `TestHandoverKeepsTheDefaultWitnessWhoseDirectoryHasVanished`. The first version of the former lost a race with a write that created the directory again.
