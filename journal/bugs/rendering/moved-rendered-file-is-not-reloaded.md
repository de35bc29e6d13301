# A rendered file that was moved away and back was not reloaded

**Found by** an independent tester (a model).

**How it showed.** With `render` stopped, an operator saved its file with `mv` or `cp -p`, loaded a maintenance map, restored the file the same way and started `render`.
nginx kept the maintenance map, and `apply --wait` exited with 0. With a plain `cp` it was reloaded.

**Cause.** A start trusted the record of earlier reloads if the file's inode, size and modification time were the same, and those commands restore all three.

**Fix.** A `render` that keeps running reloads at each start. No property of the file shows what the proxy loaded meanwhile, for example through a swapped symbolic link.
`--once` confirms nothing to `--wait`, and must not reload at each run from cron. It still uses the record, whose entries now include the file's change time.
`--mode` is set only if it differs, since that updates the change time too.

**Rejected.** Deleting the fingerprint: a running `render` needs it to notice another program's write.

**Cost.** One reload at each start. While the proxy is not running, that reload fails and the site reports `reload`. `--once` reloads once more after a `chown` or the like.

**Tests.** `TestRunReloadsAtItsStart` and `TestSingleRunReloadsOnlyAFileThatWasMovedAwayAndBack`.
