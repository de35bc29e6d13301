# A rendered file that was moved away and back is not reloaded (open)

**Found by** an independent tester (a model).

**How it shows.** With `render` stopped, an operator saves its file with `mv` or `cp -p`, loads a maintenance map, restores the file the same way and starts `render`.
nginx keeps the maintenance map, and `apply --wait` exits with 0. With a plain `cp` it is reloaded.

**Cause.** `formatFingerprint` has the inode, size and modification time, which those commands restore.

**Why it is open.** No fix has been tried yet. The inode's change time would show it, and so would a reload at each start.

**Test,** expected to fail: `TestFileThatWasMovedAwayAndBackIsReloaded`.
