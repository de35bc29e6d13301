# A reload ended a healthy node

**Found by** an independent tester (a model).

**How it showed.** `--check` passed, and after SIGHUP both programs exited. That took a deleted `witness.current.lock`, a new witness directory, a missing `genesis.json`, an unwritable data directory, or a bundle of another cluster.

**Cause.** The program that returns after a failed handover read the same files as the one that had failed, and failed in the same way.

**Fix.** Each input of a start now either passes in memory, or is checked while the node still serves.

- The returning program takes its credentials and its genesis from the handover's state, as it already did its settings.
- A voter keeps the witness that it has used, and locks it again if only the lock file is gone. After 40c47cac, which passes no path, it takes the path of the inherited lock from the kernel.
- `--check` loads the genesis and a follower's site, and tests that the data directories are writable. That also protects the upgrade from 40c47cac.
- The running node refuses a handover if its data directory is another one or unwritable, or its witness's directory is.

I rejected running the old binary with `--check` and the old settings: it would refuse a reload that moves the bundle. The returning program still reads its TLS and token files. To fail there,
those must break after the check, or the settings must name others while the new program fails for a second cause.

**Test.** `TestVoterServesOnWhateverHappensToItsFilesBeforeAReload` failed without the fix. The reproducer's `--genesis` variant required that `--check` pass, so it was rerun without that step.
