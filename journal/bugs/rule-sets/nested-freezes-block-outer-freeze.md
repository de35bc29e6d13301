# A nested team's freezes made the outer team's `rollback --freeze` fail

Found by an independent tester (a model), in the review of [the quotas](../../policy-quotas.md). It was never released.

**How it showed.** The owner of `routes/search/` stored 20,000 freezes. The incident command of the owner of `routes/` then got `too_large`, and the bad version stayed.

**Cause.** No record names its author, so a token's usage is every record under its prefixes. Only an administrator could always add one freeze.

**Fix.** A token can too, for a prefix that it was granted. That adds at most one small record for each grant.

**Left.** A nested owner can still use up the outer one's quota for other records. Telling them apart needs an author in each record.

**Test.** A row of `TestQuotasHoldForEachTokenAndForTheCluster`, which fails without the fix.
