# `rollback --to previous` went back two versions

**Found by** an independent tester (a model).

**How it showed.** A fix was made with `put`, added to the file and applied. The rollback then restored the version before the one that preceded the fix.

**Cause.** The search skipped every version without changes, which was meant for one that only adds a tag.

**Fix.** The leader records whether such a version has the keys of the preceding one, and skips only those. A version of an earlier release counts as a repeat if no edit precedes it.
A rollback to `previous` is always committed, even without changes, so that the next one goes further.

**Test.** `TestPreviousVersionFollowsTheRuleSetsKeys`.
