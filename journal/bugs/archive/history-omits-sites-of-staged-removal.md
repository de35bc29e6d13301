# The archive's history omitted the sites of a large removal of overrides

**Found by** an independent tester (a model) of the fix for the overrides' records, which had caused it.

**Cause.** The records of ended overrides were always staged, and the archive reads them from the commit.

**Fix.** They are staged only if they do not fit in the commit. 40c47cac refused such a request; its history says `overlay`, without the sites.

**Test.** `TestCommitOfAStagedRemovalHasTheOverridesRecord`.
