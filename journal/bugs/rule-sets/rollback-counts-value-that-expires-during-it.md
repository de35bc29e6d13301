# A large rollback counted a value that expired during it

**Found by** a developer (a model).

**How it showed.** The value was not restored, but counted as added.

**Cause.** The counts came from the resolution, and the commit deletes such keys later.

**Fix.** Each such deletion corrects the counts of the reply. The version's record keeps those of the resolution, since no expiry is part of a version.

**Cost.** A lookup for each such key.

**Test.** `TestLargeRollbackDoesNotCountAKeyThatExpiresDuringItsStaging`.
