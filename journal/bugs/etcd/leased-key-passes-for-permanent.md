# A leased key passed for a permanent one

**Found by** an independent tester (a model).

**How it showed.** In four ways. A rollback through a replica stripped the lease from a live key. A rollback restored the key of a dead backend for ever. The end of a lease deleted an imported block of 24 hours that its key hid. A leased put during a first rollout removed that key from the version.

**Cause.** Several rules took "has no deadline" for "permanent", and the encodings of a past item have no lease.

**Fix.** A leased value belongs to its holder. No rollback restores one, and a stored one stays unless an entry of the target replaces it. So past states omit leased values, and need no new field. The end of a lease uses the function with which expiry reveals a hidden value. `import --ttl` replaces a leased key where nothing can be hidden. The prefix of a rollout takes no leased put.

**Cost.** One more lookup for each key of an ending lease. While the leader still runs 40c47cac, a rollback to an index through an upgraded node deletes a leased key that was put again since, instead of making it permanent. The digest of `verify` still lacks the lease ID, because both releases must compute the same one.

**Test.** `TestRollbackLeavesLeasedKeysToTheirHolders`, `TestRollbackFromKeptVersionsRestoresNoLeasedValue`, `TestImportedTemporaryValueOutlastsALease`, `TestFirstRolloutTakesNoLeasedKey`. The second replaces the case "rollback" of `TestAWriteWithoutALeaseDetachesItsKey`, which expected the permanent copy.

**Wrong guesses and rejected options.** Restoring a value together with its lease, if that still lives, would need the lease on the wire, its locks and the rights to it. Its holder puts the key again anyway.

**Later.** That last sentence was wrong, so a rollback [restores the value of a living lease again](rollback-deletes-keys-of-living-lease.md).
