# An etcd watch at the current revision is canceled as compacted

**Found by** an independent tester (a model).

**How it showed.** In an idle cluster whose last write was a restore, or a large import that has left the log, a watch at the current revision was canceled.
`compact_revision` named that same revision, so a client that resumed there looped until the next write.

**Cause.** The node has the state at that revision, but not the transaction or the state before it.

etcd serves a watch at its compaction revision, and keeps that revision's tombstones for it; it once omitted them, and fixed that as a critical bug (its issue 18089).
Its Go client sends such a watch by itself: one that began without a revision, and has had no response since, reconnects at the revision of `created`.
npm's `etcd3` always adds one.

**Fix.** The first revision of a restore or vouch changes no key, and no client can have read the revision before it. So a watch there now starts at the next one, and omits nothing.
In the other cases `compact_revision` names the next revision, which can be watched.

**The remaining case.** The watch was still canceled if the node has the revision only as a checkpoint: after a large import has left the log, or after a snapshot. Two histories that differ only in what their last revision
deleted have the same checkpoint, so no node can serve that revision from it. These options were rejected:

- Its puts could be read from the state, but its deletes are unknown. A client that resumes from the revision before would keep deleted keys.
- Keeping the log until the next write has no bound in an idle cluster, and does nothing for a node that installed a snapshot.
- Tombstones in the checkpoint change its hash, which voters of two releases must agree on.
- An empty commit after each checkpoint makes the current revision watchable. But each checkpoint of an idle cluster would then compact the revision at which correct clients resume.
- An empty revision as the checkpoint's last, recorded as empty in a system key, would let both kinds of watch start. But the state of the last write would then be a past revision,
  which is compacted, so reads at it would fail in an idle cluster where they now succeed. The index would also move without a write. This was not built.
- A progress notification after `created` makes etcd's Go client reconnect at the next revision. But a program that did not ask for it gets a response without events.
- A system key with the last revision's deleted keys has no bound: one range delete may remove every key.
- Tombstones in a checkpoint of format 3 would not cover a site whose overlays changed in that revision: its events come from the two states around it.

**The second fix** joins the two options with an empty revision, and removes the objection to each. The leader takes one only if its newest checkpoint has the current index, and
records it, so it never takes a second. A watch at the recorded index starts at the next. A read at the index before it uses the same state once its own is compacted. It needs no new format,
and a cluster with a write between each mark and its checkpoint never takes one. The cost is that an idle cluster's index moves once without a write.

A scoped follower copies its upstream's newest state instead of a checkpoint. Its history starts after that revision, as the manual says.

**Test.** `TestWatchAtTheFirstRevisionOfARestore`, `TestWatchCanResumeAtCompactRevision` and `TestWatchAtTheCurrentRevisionOfACheckpoint`.

**A fault of the fix for restores.** It assumes that nobody has read the index just before a history's first. A tester (a model) saw in the code that one `--after-index` in fifty chose exactly the next index,
so a watch that resumed there would have missed its `history_mismatch`. That was not run on real processes. A new history now leaves a gap (`TestNewHistoryLeavesAGapAfterTheLastLostIndex`).
