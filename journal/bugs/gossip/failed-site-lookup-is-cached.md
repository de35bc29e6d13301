# A failed lookup of a site's name was cached for an hour

**Found by** an independent tester (a model), as a lead.

**How it showed.** In a unit test, the registry did not repeat a failed lookup of a site's name. It was not reproduced with separate processes.

**Cause.** A failure had the lifetime of a success.

**Fix.** The lookup is repeated after 2 s, and the delay doubles up to a minute. Each node thus makes one lookup a minute for a name that never resolves.

**Test.** `TestFailedSiteLookupIsRetriedWithBackoff`.
