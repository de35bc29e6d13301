# `/v1/authorize` admitted everyone for a misspelled prefix

**Found by** an independent tester (a model).

**How it showed.** With `deny=block` instead of `deny=block/`, nginx admitted an address whose block `--wait` had confirmed.

**Cause.** A prefix without an address was an empty list.

**Fix.** A prefix is a list only if it has an address or a guard, the node has seen it so before, or the caller's rights name it exactly. Any other gets 503. A parameter that allows an empty list was rejected: every blocklist would need it, and it would cover the misspelling again. The store keeps no trace of expired keys, so the node records the prefixes itself.

**Cost.** One lookup in a map for each request. A new node answers 503 for an empty list without a guard, if the token is wider than the list.

**Tests.** `TestAuthorizeTellsAnEmptyListFromAMisspelledOne`.
