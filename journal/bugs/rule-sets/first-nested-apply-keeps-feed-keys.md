# The first nested `apply` kept the outer feed's keys

**Found by** an independent tester (a model).

**How it showed.** After `apply --prefix feed/ --ttl 1h`, the first `apply --prefix feed/eu/` kept the feed's keys under `feed/eu/` until they expired. No later `apply` of either prefix deleted them.

**Cause.** The new rule set had no publications, so it took every expiring key for a temporary block.

**Fix.** Until its first publication, a prefix inherits the owner indexes of the enclosing rule set, from before its own mark. Temporary blocks stay such.

**Cost.** That `apply` asks before it deletes most of those keys, as it does for permanent ones.

**Test.** `TestFirstNestedApplyReplacesTheKeysOfTheOuterFeed`.

**Two more cases.** A second tester (a model) rolled back across that first `apply`. The feed's older keys again counted as temporary blocks, so `--prune` deleted live keys that the target had.
The owner of a past key is now asked of the rule set that recorded it: the one that wrote it, or whose first publication inherited it. A first version asked only the writer, and failed once that had had 200 later versions.
A second asked whichever prefix was marked at the target. A third tester (a model) showed that `history mark` records no owners, so `--prune` again dropped live keys (`TestRollbackKnowsTheFeedsKeysUnderAMarkedPrefix`).
And that first `apply --if-unchanged-since` missed a deletion, because only the enclosing rule set had versions.
`TestRollbackKnowsTheFeedsKeysFromBeforeANestedRuleSet` and `TestFirstNestedApplyNoticesADeletionSinceItsReview` show them.
