# A pattern with an umlaut was estimated at 64 MB

**Found by** an independent tester (a model). It was a regression of [reserving validators](schema-checks-exceed-their-reservation.md).

**How it showed.** Under a schema with one pattern for host names, a leader of 192 MiB refused an apply of 2,000 short keys with `too_large`.

**Cause.** Each hyphen counted 4,000 steps for ignoring case, if the pattern had a non-ASCII character and any `(?`. The estimate took those steps for memory, and beyond 20,000 assumed the largest validator.

**Fix.** They count only with the flag `i`, and only as time.

**Rejected.** The measured size of a compiled schema is known only to a leader that has compiled it, so the next leader could refuse the rollback of an accepted change.

**Cost.** None.

**Test.** `TestEstimateOfAPatternWithNonASCIIRangesIsSmall`.
