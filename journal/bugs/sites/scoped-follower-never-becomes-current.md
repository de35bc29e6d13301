# A scoped follower never became current: three causes

**Found by** an independent tester (a model).

A scoped stream has its own snapshot and its own blocks, and lacked three of the rules that a full follower has.

| How it showed | Cause | Fix |
|---|---|---|
| A snapshot that took longer than `log-retention` was followed by another, for ever. | Nothing kept the upstream's log after the snapshot's view. | The stream holds a `LogLease` until it has reached the head, and 5 minutes more. |
| With a state over half its disk, the follower stayed stale, and downloaded 3.5 GB in 90 s. | Only the installer of checkpoints could discard the old state, by the size in the manifest. A scoped snapshot has none. | A snapshot that fills the disk is read to its end and measured. Later attempts pass that size to the installer's rule before they take an item, and back off up to 30 s. |
| With two upstreams on a narrow link, a large value started again at each move. | A filtered block holds the whole value, and only applied blocks counted as progress. | Within a filtered block over 128 KiB, or a scoped snapshot, only silence causes a move. |

Discarding the old state at the first full disk would have saved one download. But a scope that does not fit at all would then have cost the follower the state that it can still serve.

**Cost.** An upstream keeps its log for up to 6 hours for a slow follower, unless its disk fills. A follower stays with a slow upstream until a large value has arrived, although another might be faster. A snapshot that needs the old state's space crosses the link twice.

**Test.** `TestLogOutlastsAScopedSnapshotThatIsSlowerThanTheRetention`, `TestScopedFollowerReplacesAStateThatFillsOverHalfOfItsDisk` (it needs the right to mount), `TestSessionIsUnresumableOnlyWithinALargeFilteredBlock` and
`TestOnlySilenceEndsAnUnresumableTransfer` each fail without their fix. `TestScopedStateMakesRoomOnlyForASnapshotThatThenFits` checks the store's rule on a simulated disk.
The rule on silence was too strict, and was [replaced](scoped-follower-stays-with-degraded-upstream.md) together with its test.

**Failure.** The first of those passed without the fix at first. It counted snapshots as soon as the second was visible, a moment before that was counted. It now waits for the stream's end.
