# A provisional store overwrote the catalog of its kept files

An independent tester (a model) found it. A read error made a single voter start empty, and the catalog's rename then failed for 8 s. The voter stayed at index 1, also after restarts, with all its data intact on disk.

**Cause.** After a failed catalog write, `restoreCatalog` wrote the catalog of the current generation. That of a provisional one names no manifest that exists, and `inferCatalog` refuses two generations. A failed first checkpoint did the same.

**Fix.** `commitCatalog` gives the kept catalog a second name before a provisional store replaces it, and `restoreCatalog` renames it back. A resume first removes what a failed attempt has left.

**Rejected.** A copy in memory, because the catalog may be unreadable at that moment. Removing the catalog, because a crash would then leave two generations and nothing to choose between them.

**Tests.** `TestFailedCatalogWriteOfAProvisionalStoreRestoresTheKeptCatalog`, `TestResumeLosesNothingAfterAFailedDiskCall`.
