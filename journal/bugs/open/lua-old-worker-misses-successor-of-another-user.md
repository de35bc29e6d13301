# An old Lua worker does not find a successor of another user

**Found by** the author of [the design](../../lua-old-workers.md) (a model), in its review. 40c47cac's old workers get no change at all.

**How it shows.** A reload changes nginx's `user`. An old worker then admits a confirmed block in `set_by_lua`.

**Cause.** The announcement is in a directory that only its user can enter. So the old worker sees no successor, as when nginx quits, and can only ask a node. The same follows if `cache_directory` changes, and the workers can write neither nginx's prefix nor `/var/tmp`.

**Rejected.** An error whenever no successor is visible would fail requests at every graceful stop. A file that another user can write would let that user supply rules.

**Untried.** Tell a reload from a stop by the master's children, where `/proc` shows them.
