# An archiver that started without its volume began a new archive

Found by an independent tester (a model).

**How it showed.** It wrote below the mount point, and no alert fired.

**Cause.** An empty mount point and a new location have the same content, and the archiver has no other state.

**Fix.** Two sources outside the location do know. If `/etc/fstab` has a volume for the directory that is not mounted, the archiver refuses to begin an archive. In every other case, such as a mount unit, a container or a wrong bucket,
Prometheus remembers: `EpilogArchiveReplaced` fires when the archive begins after a checkpoint that was reported in the last day. The retention cannot cause that, since it keeps a checkpoint from before its start.

**Rejected.** A flag for the first start would stop every existing service file of a new deployment, and would stay in those files. A gap for each new archive would alert for a day after every set-up.

**Limits.** Without an entry in `/etc/fstab` the archiver still writes below the mount point, until the volume returns.

**Tests.** `TestNoArchiveBeginsBelowAnAbsentVolume`, with mount tables in files and no real mount; `TestNewArchiveReportsItsBegin`; `deploy/alerts_test.yml`.
