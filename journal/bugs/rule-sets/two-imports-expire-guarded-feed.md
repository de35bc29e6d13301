# Two writes with a `ttl` emptied a guarded feed

**Found by** an independent tester (a model).

**How it showed.** Under `--max-delete-percent 20`, `import --ttl 24h` of a feed's file and then `import --ttl 1s` left none of its 100 keys.

**Cause.** The first import made every key a temporary block. The guard counted the deletion of a block, but not an earlier expiry of one.

**Fix.** An earlier expiry counts as a deletion whoever owns the key.

**Cost.** Automation that shortens many blocks at once must send smaller transactions, as it must to delete them.

**Test.** `TestGuardCountsAnEarlierExpiryOfTemporaryBlocks`, and the serial model of the commands.
