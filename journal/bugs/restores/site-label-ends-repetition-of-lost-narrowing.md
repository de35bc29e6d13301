# A label ended the repetition of a lost narrowing

**Found by** an independent tester (a model).

**How it showed.** A vouch lost the narrowing of a site's prefixes. `site label` ran before the replica with the receipt returned. The site's followers kept `secrets/`.

**Cause.** The [earlier fix](vouch-repeats-only-first-narrowing.md) covered maintenance and revocations, but not changes of the roster. Each of those counted as a statement of the prefixes.

**Fix.** A change of the roster keeps the index of the last statement unless its request gives prefixes for that entry.

**Cost.** One small record for a site of followers. A change through a node of 40c47cac [still ends the repetition](../open/old-node-ends-repetition-of-lost-narrowing.md).

**Test.** `TestOnlyAStatementOfPrefixesEndsTheRepetitionOfALostNarrowing`.
