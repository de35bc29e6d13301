# An old Lua worker does not find a successor of another user

**Found by** the author of [the design](../../lua-old-workers.md) (a model), in its review. 40c47cac's old workers get no change at all.

**How it shows.** A reload changes nginx's `user`, and `/proc` hides other users' processes. An old worker then admits a confirmed block in `set_by_lua`.

**Cause.** The announcement is in a directory that only its user can enter. So the old worker sees no successor, as when nginx quits, and can only ask a node. The same follows if `cache_directory` changes, and the workers can write neither nginx's prefix nor `/var/tmp`.

**Fixed part.** An old worker without a successor or a node now looks at the master's children in `/proc`, and raises an error if a current worker has another user. So after such a reload, its lookups in `set_by_lua` fail.
`TestOldLuaWorkerFailsIfItsSuccessorHasAnotherUser` shows that. It sees nothing with `hidepid`, or once the new workers are shutting down too.

**Rejected.** An error whenever no successor is visible would fail requests at every graceful stop. So would an error beside any current worker, after a reload that removes the prefix. A file that another user can write would let that user supply rules.

**Untried.** Old workers could hold a lock that names their user, and the new ones fail waits while it is held. One WebSocket would then fail every wait after such a reload, and so could any local user.
