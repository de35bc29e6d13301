# The Go client's `Get` returned the expiry of a failed attempt

**Found by** an independent tester (a model).

**How it showed.** The connection broke within the value of an expiring key, which became permanent before the retry. The result had the new value and the old expiry.

**Cause.** All attempts wrote into one result. A retry that found no key likewise kept a partial value.

**Fix.** An attempt sets the result only once its response is complete, as the other calls do.

**Test.** `TestGetKeepsNothingOfAFailedAttempt`.
