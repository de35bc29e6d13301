# A missing log segment that a checkpoint covered discarded all later ones

**Found by** a developer (a model), by reading.

**How it showed.** The advice for a vouched voter is to move an unreadable file aside. For an old segment in the middle of the log, the next start then deleted the intact segments after it, and fell back to its checkpoint.

**Cause.** The log kept its longest gap-free prefix, without knowing which blocks the store needs.

**Fix.** The store passes its base. For a break before it, the log drops the older segments instead. Blocks after a later break cannot be replayed, and are still dropped.

**Test.** `TestBreakBeforeTheBaseKeepsTheLaterSegments`.
