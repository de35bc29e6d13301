# After a long stop, one bad key withheld every change of that time

**Found by** an independent tester (a model).

**How it showed.** A block that was put after an unrenderable key, while `render` was stopped for longer than the log is kept, did not reach the file.

**Cause.** All that the log no longer had counted as one transaction.

**Fix.** Partly fixed. If no key was deleted, the keys with an index after the last fault are whole transactions, and pass. With a deletion no design can do that from the state: `{delete D, put bad}, {put E}` and `{put bad}, {delete D, put E}` leave the same keys and indexes. Serving E with D splits a transaction of the second, and serving E without D splits one of the first. Wholeness was given precedence, and the case stays a known issue.
A rule set's versions do not decide it either: they outlast the log, but lack the writes of temporary keys.
Recording each key's deadline in `.NAME.entries` would let an expired key pass, but not a deleted one. That was not built.

**Cost.** The index of each key is in memory until the first rendering.

**Tests.** `TestBlockFromALongStopPassesAnUnrenderableKey`; `TestBlockFromALongStopWithADeletionPassesAnUnrenderableKey` is expected to fail.
