# A vouch repeated only the first lost narrowing

**Found by** an independent tester (a model).

**How it showed.** A vouch lost two narrowings of a site's prefixes. A replica with only the first returned first. The second was never repeated, and the site's followers kept `secrets/`.

**Cause.** A receipt yielded to any later write of the site's entry, including a repetition or the start of maintenance.

**Fix.** Such writes also record the index at which an operator last stated the prefixes, and receipts are compared with that. For a repeated narrowing it is the lost index, so later receipts apply and earlier ones do not.
The record counts only beside the entry that was written with it. A member of the entry would have needed every other writer to clear it.

**Cost.** One small record for a site of followers.

**Test.** `TestOnlyALaterStatementOfPrefixesEndsTheRepetitionOfANarrowing`. A [change to wholly other prefixes](../restores/vouch-loses-change-to-other-prefixes.md) was fixed later.
