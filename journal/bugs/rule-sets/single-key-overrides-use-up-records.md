# One team's overrides of single keys used up the records of the cluster

**Found by** an independent tester (a model).

**How it showed.** After 1,366 keys at three sites, no token could add an override, and both `override apply` and `override del --prefix` were too large.

**Cause.** A new override takes the narrowest prefix, which for one key is that key. The limit also ignored the records that a request ends; it now counts the net number of new ones.

**A fix that was undone.** Once selectors had three records in one area, the next record covered the area, and took all later keys. Another independent tester (a model) showed that this was worse:
a record has one author and message, so from the fourth `override put` a team read another's message, and its name appeared on keys that it could not write. `TestOverridesOfSingleKeysShareNoRecord` now forbids that.

**Fix.** A token that was the last to change fewer than 1,024 records may exceed the 4,096, up to 16,384 in all. No request that used to pass is refused.
The record of an ended override has neither an index nor a time, so it is now staged like an entry, and one request can end any number. Nodes of 40c47cac already reload the records after any staging.

**Cost.** Every node decodes up to four times as many records at each change. Thirteen tokens together can still reach the limit.

**Rejected.** Widening an existing record would change a prefix that nodes of release 40c47cac have never seen change.

**Test.** `TestOneTokenCannotUseUpTheOverrides`.
