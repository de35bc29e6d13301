# A new server installed half a transaction, and an upgraded one stopped following

**Found by** an independent tester (a model).

**How it showed.** One `apply` replaced the block of `/files/` with that of a narrower path with a space, and a new server wrote a file with neither. And a `render` that had omitted a key below `/` installed no change at all after its upgrade.

**Cause.** Without a record of the entries, `render` asked only whether a wider key exists now. That is neither necessary nor sufficient for a wrong answer.

**Fix.** A new server compares the answer without the key with the answer from before the key was written, which it reads from the node. A file that is already rendered lacks the key anyway, so it follows. If the node has neither that state nor a kept version, only the ages of the present keys decide, and a deleted wider key goes unnoticed.

**Cost.** Up to eight more scans, once, at a new server that meets such a key.

**Tests.** `TestNewServerOmitsAKeyOnlyIfItsLookupsKeepTheirAnswer`, `TestFileWithoutRecordedEntriesFollowsBesideAnOmittedKey`.
