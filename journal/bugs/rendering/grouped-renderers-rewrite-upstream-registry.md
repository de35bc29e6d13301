# Grouped renderers made the upstream rewrite its registry

**Found by** an independent tester (a model). It is a regression from the grouping of renderers.

**How it shows.** Under steady writes, the upstream of a follower with over 128 renderers syncs `renderers.json` 3 to 4 times a second, and exports each version to the voters. No wrong answer was seen.

**Cause.** `mergeRenderers` names the member that is furthest behind at that moment, and `Stored.equal` compares the names.

**Fix.** The file numbers the groups, and has their members in [a list](follower-recovers-one-renderer-per-prefix.md) that changes only with a registration.

**Cost.** Until such a follower reports after the upstream's restart, its entries are called `group-N`.

**Test.** `TestProgressOfGroupedRenderersDoesNotChangeTheUpstreamsFile`.
