# A restarted archiver can record a false gap

**Found by** an independent tester (a model). **Not fixed yet.**

A regression from 40c47cac.

- Effect: false alarm after an ordinary restart. Promise: a gap only after an outage over `log-retention`; archive.md says of the alert "No time in the gap can be restored".
- Steps: an archive in a directory on ext4 with 2,500 segments. Stop the archiver until about 100 segments are due (8 minutes at the default interval; the script shortens the interval), and start it. Repeat.
- Expected: it catches up. Got, at about 1 restart in 12 (3 of 3 runs): `an object since the last checkpoint is missing or damaged`, `the archive has a gap`, a `gap/` object and a whole extra checkpoint. `history` shows that the log has no gap. The object stays, so the alert survives restarts.
- 40c47cac: the same race only stored an extra checkpoint, without an error, a gap or an alert (exit 0). The control (no backlog) passes.
- Cause: `checkReplay` runs at the start, while the receiver writes its backlog. `planReplay(Target{})` lists `log/` without a bound. `readdir` on ext4 is in hash order, so it can miss one new segment and return the next; index.go `writeIndexes` describes this very race and guards against it. That is an `UnreachableError`, which now leads to `recordUnrestorableStates`. By reading, `restore plan --at latest` can be refused in the same way during a catch-up.
- Untried fix: plan only up to `r.end` as loaded before the listing, as the indexer does, or list again before recording a gap.

**Test.** The reproducer `restarted-archiver-records-false-gap`, which is expected to fail.
