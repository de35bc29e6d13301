# `lost+found` failed the check and the reload of a node that is not root

**Found by** an independent tester (a model), by reading.

**How it showed.** With a volume mounted at `store/` or `raft/`, `--check` and SIGHUP failed with `is not writable`.

**Cause.** The check required access to every directory below those, and only root may enter `lost+found`.

**Fix.** The check skips it. So do the store's search for generations and its copy for an inspection, which would have failed there too; those two have no test.

**Test.** `TestVoterServesOnWhateverHappensToItsFilesBeforeAReload`, when it does not run as root.
