# One team's overrides of single keys used up the records of the cluster

**Found by** an independent tester (a model).

**How it showed.** After 1,366 keys at three sites, no token could add an override, and both `override apply` and `override del --prefix` were too large.

**Cause.** A new override took the narrowest prefix, which for one key is that key. The limit also ignored the records that a request ends.

**Fix.** Once selectors have three records in one area, the next record covers the area, and takes all later keys. The limit counts the net number of new records.

**Cost.** Reads and writes anywhere in that area then look for an override, and its keys share the note of the last change. No token has a share of its own, so thousands of distinct lists of selectors can still reach the limit.

**Test.** `TestOverridesOfSingleKeysShareARecord`.

**Wrong guesses and rejected options.** Widening an existing record would change a prefix that nodes of release 40c47cac have never seen change.
