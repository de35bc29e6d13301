# One team's overrides of single keys use up the records of the cluster

**Found by** an independent tester (a model). **Not fixed yet.**

**How it showed.** After 1,366 keys at three sites, no token could add an override, and both `override apply` and `override del --prefix` were too large.

**Cause.** A new override takes the narrowest prefix, which for one key is that key. The limit also ignored the records that a request ends; it now counts the net number of new ones.

**A fix that was undone.** Once selectors had three records in one area, the next record covered the area, and took all later keys. Another independent tester (a model) showed that this was worse:
a record has one author and message, so from the fourth `override put` a team read another's message, and its name appeared on keys that it could not write. `TestOverridesOfSingleKeysShareNoRecord` now forbids that.

**Untried.** A share of the 4,096 records for each token, as for guards. Widening an existing record would change a prefix that nodes of release 40c47cac have never seen change.

**Test.** See the [known issues](../../../docs/known-issues.md).
