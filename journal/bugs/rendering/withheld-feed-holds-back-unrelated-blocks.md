# A large withheld feed held back or delayed unrelated blocks

**Found by** an independent tester (a model).

**How it showed.** Beside 100,000 withheld keys, a transaction of 50 blocks was withheld too. Beside 200,000, an expiry of 5,000 keys delayed the next block by 37 s. Both came with the withholding of transactions.

**Cause.** Each key of a transaction was compared with each withheld key. A limit on the pairs made large transactions dependent, and an expiry passed that limit one key at a time. Each update also listed the whole group.

**Fix.** The limit is gone. A [`keyIndex`](../../withheld-transactions.md#finding-related-keys) finds the related keys of a group, and a state shares the trees of its groups.

**Cost.** The first change after a withheld feed builds the index, which takes some tens of bytes for each withheld key.

**Tests.** `TestUnrelatedChangesPassALargeWithheldFeed`, `TestKeyIndexFindsExactlyTheKeysThatCoversKeyRelates`.
