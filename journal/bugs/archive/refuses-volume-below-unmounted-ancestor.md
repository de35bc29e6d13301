# The archiver refused a mounted volume below an unmounted one

Found by an independent tester (a model).

**How it showed.** `/etc/fstab` listed an unmounted ancestor of the archive's own, mounted volume, and the archiver exited.

**Cause.** Every configured ancestor had to be mounted.

**Fix.** A present mount at or below that ancestor, which holds the directory, satisfies it.

**Cost.** None.

**Test.** `TestNoArchiveBeginsBelowAnAbsentVolume`.
