# A vouch lost the narrowing of a site's scope

**Found by** a model that read the code.

**How it showed.** By reading: the followers of a partner would store a prefix again that had been taken from them.

**Cause.** Only tokens, retirements and certificates had receipts.

**Fix.** A narrowing has one too. A prefix can be granted again, so the receipt names the `mod_index` of the entry that it replaced, and leaves a later entry alone. A node sends its newest receipts first.

**Cost.** If the entry is written for another reason before the node with the receipt returns, the narrowing is not repeated. A leader of 40c47cac refuses such a receipt, and the node raises its alarm.

**Test.** `TestNarrowedScopeIsRepeatedUnlessItsEntryWasWrittenSince`.
