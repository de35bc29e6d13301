# A vouch emptied a site whose mistake was corrected

**Found by** an independent tester (a model). It was a regression from [the placeholder prefix](vouch-loses-change-to-other-prefixes.md).

**How it showed.** An operator replaced `routes/` with `limits/`, and then stated both. A vouch lost the two changes, and a replica with both returned. The site's followers lost every key.

**Cause.** A change that only widened had no receipt, so the mistake was repeated alone.

**Fix.** Every change of a site's prefixes has a receipt, and a node saves only the last. A repetition still grants nothing.

**Considered.** Dropping a receipt if the replaced state has a later statement. A site would then keep a prefix that both the mistake and the correction had removed.

**Cost.** A widening takes one of the 1,024 receipts.

**Test.** `TestOnlyTheLastLostChangeOfPrefixesIsRepeated`. `TestNarrowedScopeIsRepeatedUnlessItsEntryWasWrittenSince` now counts two receipts.
