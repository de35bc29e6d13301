# A proxy kept its old rules after `render --once`

**Found by** an independent tester (a model).

**How it showed.** The examples start with `render --once` and then `render --reload`. When that sequence ran beside a running proxy after a change, the second
found the file current and never reloaded. `--wait` passed.

**Cause.** The marker of a pending reload was written only by a run that had a reload command.

**Fix.** Every rename writes the marker. It has random content, and a reload removes it only if that is unchanged, so a rename by another process during the
reload is not forgotten either.

**Cost.** One more reload when a service starts that way, and one more sync for each rename.

**Test.** `TestInstallChecksRenamesAndReloads`.
