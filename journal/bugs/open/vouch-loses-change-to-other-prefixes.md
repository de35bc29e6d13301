# A vouch can lose a change of a site to wholly other prefixes

**Found by** a model, while it fixed a [repetition that granted a prefix](../restores/repeated-scope-grants-prefix.md).

**Cause.** A repetition keeps the keys that both the entry and the receipt have. Here that is none, and an entry without a prefix means every key.

**Tried.** Taking the receipt's prefixes. That granted a wrong prefix when its correction was lost too.

**To try.** An entry that says "no key", with an alarm. A node of 40c47cac must not read it as every key, and the site's followers would serve nothing until an operator acts, also where the lost change was a mistake that had been corrected.

**Test.** `TestLostChangeToOtherPrefixesEndsTheFormerOnes`, which is expected to fail.
