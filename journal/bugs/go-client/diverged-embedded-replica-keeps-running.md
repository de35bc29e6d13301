# An embedded replica that had diverged never closed `Done()`

**Found by** an independent tester (a model).

**How it showed.** The only voter returned to an older image and wrote on. The embedded replica then refused every read, but its host program was never told. The error advised a backup, for which such a replica has no listener.

**Cause.** A divergence only refused reads. That suits `epilog replica`, which has an alarm and can be backed up.

**Fix.** An embedded replica stops 10 s after it finds a divergence, with an error that says how to save its writes. It does not stop while it has a new history to load, nor for a divergence that it has only read from its disk. Otherwise a host that restarts on `Done()` could never follow the restore or vouch that repairs it.

**Test.** `TestOnlyANewDivergenceStopsTheNode`.

**Cost.** The replica used to follow a later restore by itself, and must now be opened again. While it is stopped, a vouch cannot fetch its writes.
