# A temporary key failed the condition of a rule set from format 2

**Found by** an independent tester (a model).

**How it showed.** After the upgrade, each `put --ttl` made `apply --if-unchanged-since` exit with code 4.

**Cause.** Such a rule set has no record of its last change until its next one, so its last write of any kind stood in.

**Fix.** The first write that is no change stores the index of the write before it, in `last-old-write/`, and that stands in. A record from the migration would miss the clusters that 40c47cac has migrated, and a record of a change would fail one condition.

**Test.** `TestTemporaryKeyIsNoChangeOfAMigratedRuleSet` failed without the fix.
