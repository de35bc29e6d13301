# A lost narrowing overrode the prefixes of a later `site add`

**Found by** an independent tester (a model). It came with the repetition of narrowings.

**How it showed.** After a vouch had lost a narrowing, `site add` gave the wide prefixes. A replica with the receipt then returned, and the site lost one of them.

**Cause.** The entry was equal to the stored one, so nothing was written, and the statement left no index.

**Fix.** An unchanged entry is written if the request gives prefixes and a restore or a vouch has followed their last statement. Writing it always would have put each repeated `site add` in the log and the audit.

**Cost.** One write for each such site after a restore or a vouch.

**Test.** `TestOnlyAStatementOfPrefixesEndsTheRepetitionOfALostNarrowing`.
