# One expiry restarted a publication that replaces every key, and delayed all temporary blocks

**Found by** an independent tester (a model).

**How it showed.** The only temporary block expired during a publication of 80 MB that shared no key with the stored rule set. It was staged again, and 23 of 120 puts with a `ttl` timed out meanwhile.

**Cause.** With no key left to keep, the repeated evaluation chose one prefix delete, which cannot follow the staged puts. The restart then protected the whole prefix from puts with a `ttl`.

**Fix.** A repeated evaluation uses the prefix delete only if its staging starts with one, so there is no restart.

**Cost.** Such a publication logs a delete for each key, as it does if the block remains.

**Test.** `TestPublicationIsStagedOnceIfTheLastKeptKeyExpires`.
