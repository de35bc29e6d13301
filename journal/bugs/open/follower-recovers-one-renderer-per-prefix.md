# A follower that loses its data recovers one renderer for each group

**Found by** an independent tester (a model). It is a regression from the grouping of renderers: before, every wait failed past 128.

**How it shows.** A follower with 135 registrations loses its data directory, one nginx hangs, and `--wait` passes. With 120 it fails.

**Cause.** `registry.ListFiles` stores the entries of the follower's status, which `describeRenderers` has merged, and `addRecoveredFiles` restores only those.

**Untried.** Carry a member count in a merged entry, and keep a recovered group failing until that many have reported. That adds a field to the status and to the stored registry.
