# An `apply` without changes confirmed a value that `set map` had replaced

**Found by** an independent tester (a model), in a review of [the readback](../rendering/wait-confirms-haproxy-map-changed-by-set-map.md). 40c47cac never repairs that value.

**How it shows.** With 200,000 keys, `apply --wait` of the unchanged rules passes at once, and HAProxy serves the foreign value for 6 to 10 s more.

**Cause.** That `apply` commits nothing. Its wait asks for an index that `render` has already confirmed, so only the idle readback finds the value.

**Rejected, by reasoning.** No change of `render` alone helps, because its report precedes both the `set map` and the wait. Putting a key again would wake every watcher at each periodic `apply`. More frequent idle readbacks only shorten the time, at the expense of HAProxy's thread.

**Fix.** A report has the age of the last readback. The wait of `apply` and `rollback` requires one that began after the command. It does not request one, which would need a path from each wait to each `render`.

**A wrong guess.** The first version did that only if nothing was committed. The Go test passed, but the reproducer did not: after a repeated put, an `apply` commits a version without any key. A change of another map under the same prefix is the same case.

**Cost.** Such a command waits for the next idle readback of each map that it does not write: up to a second, or 10 s for a large one. That pause is now at most 10 s, so a map of over about 200,000 keys is read during more than 1% of the time. It needs this release in the command, the nodes and `render`.

**Test.** `TestApplyWithoutChangesPassesOnlyAfterAForeignValueIsRepaired`.
