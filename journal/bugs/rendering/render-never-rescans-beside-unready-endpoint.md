# `render` never scanned again while a fallback endpoint was behind

**Found by** an independent tester (a model).

**How it showed.** Its own node had loaded a snapshot and was current, and HAProxy lacked a block 60 s later.

**Cause.** The client returned the last refusal of a round, so `index_not_reached` or `not_ready` hid the first endpoint's `compacted`.

**Fix.** For a watch, `compacted` outranks the other refusals, and ends the call once every endpoint has been tried.

**Cost.** A caller scans again where a fallback might have continued the watch later.

**Tests.** `TestWatchReportsCompactedBesideAnEndpointThatIsBehind`.
