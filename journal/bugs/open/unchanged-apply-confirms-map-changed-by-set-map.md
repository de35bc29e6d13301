# An `apply` without changes confirms a value that `set map` has replaced

**Found by** an independent tester (a model), in a review of [the readback](../rendering/wait-confirms-haproxy-map-changed-by-set-map.md). 40c47cac never repairs that value.

**How it shows.** With 200,000 keys, `apply --wait` of the unchanged rules passes at once, and HAProxy serves the foreign value for 6 to 10 s more.

**Cause.** That `apply` commits nothing. Its wait asks for an index that `render` has already confirmed, so only the idle readback finds the value.

**Rejected, by reasoning.** No change of `render` alone helps, because its report precedes both the `set map` and the wait. Putting a key again would wake every watcher at each periodic `apply`. More frequent idle readbacks only shorten the time, at the expense of HAProxy's thread.

**Untried.** A wait could ask each node for reports whose evidence is newer than the wait, and the answer to a report could request a readback. That changes the polls and the reports.
