# `/v1/authorize` refused a list with many host names

**Found by** an independent tester (a model), in a review of the check of deny prefixes. It was a regression.

**How it showed.** With 300 host names that sort before the only address, nginx answered 500 to every client that was not blocked.

**Cause.** The search for an address ended after 256 keys, and a miss had become a refusal.

**Fix.** A search that ends at that limit is repeated without one. Accepting such a prefix unsearched was rejected: `deny=edge/` above `edge/block/` would admit everyone. The error also names `--host-keys`.

**Cost.** A wrong prefix with many keys is searched during at most a tenth of the time, one search at a time. Its first address counts after that pause, unless it is among the first 256 keys.

**Tests.** `TestAuthorizeFindsAnAddressBehindManyHostNames`.
