# Transactions within the limit of conditions were too large

Found by an independent tester (a model).

5,001 prefix conditions, or 10,000 on keys of 1 KiB, got `too_large`.

**Cause.** A prefix condition becomes two, and both were counted. All conditions together also had to fit into 8 MiB of JSON.

**Fix.** The two halves count as one, and conditions are decoded one at a time within the memory budget.

**Test.** `TestTransactionHoldsItsLimitOfConditions`.

**Cost.** None. A leader of an earlier release still refuses over 5,000 prefix conditions.
