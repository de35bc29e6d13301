# A vouch lost a change of a site to wholly other prefixes

**Found by** a model, while it fixed a [repetition that granted a prefix](repeated-scope-grants-prefix.md).

**How it showed.** A site of followers was moved from `secrets/` to `routes/`, and a vouch lost that. The site kept `secrets/`.

**Cause.** A repetition keeps the keys that both the entry and the receipt have. Here that is none, and an entry without a prefix means every key.

**Fix.** The site gets a placeholder as its only prefix, which every release reads as an ordinary one. A node saves no receipt whose prefixes a later receipt states again, so a mistake that was corrected is not repeated. At first that [missed a correction that only widened](vouch-empties-site-whose-mistake-was-corrected.md).

**Tried.** Taking the receipt's prefixes. That granted a wrong prefix when its correction was lost too.

**Cost.** The site's followers store no key until an operator states its prefixes. That also happens if the only node with the lost mistake has missed its correction.

**Tests.** `TestLostChangeToOtherPrefixesEndsTheFormerOnes` and `TestCorrectedChangeToOtherPrefixesIsNotRepeated`. One row of `TestRepeatedScopeGrantsNoPrefix` required the former prefixes to stay, and now requires the placeholder.
