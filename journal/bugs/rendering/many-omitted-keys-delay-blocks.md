# Thousands of omitted keys delayed blocks

**Found by** an independent tester (a model).

**How it showed.** Beside 3,000 omitted keys, an import of 50,000 held the next block for 32 to 42 s. 40c47cac took 0.2 s.

**Cause.** Each withheld group had its own index, and each key of a transaction was searched in every one.

**Fix.** All groups share a few indexes, and a tree gives a key's group. A dependent transaction joins only the first group that it meets.

**Cost.** One more tree of the withheld keys.

**Tests.** `TestUnrelatedChangesPassThousandsOfWithheldGroups`.
