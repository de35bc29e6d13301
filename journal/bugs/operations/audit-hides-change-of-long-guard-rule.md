# The audit showed no change for a long guard rule

**Found by** an independent tester (a model).

**How it showed.** `guard set` removed the last of 150 protected networks, and its audit entry had no detail.

**Cause.** Each field was cut to 2,000 characters before the old and the new one were compared.

**Fix.** Whole fields are compared. A long one is shown from just before its first difference, and `...` marks what is omitted.

**Test.** `TestDetailShowsALateDifferenceOfALongField`. The tester's script passes.
