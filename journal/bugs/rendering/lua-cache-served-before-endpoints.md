# New Lua workers served an old cache, or missed the current one

**Found by** an independent tester (a model).

**How it showed.** nginx started while its first endpoint hung, and admitted an address whose block the second endpoint had. A reload with a new `token_file` found no cache, and went back to a stale endpoint's index.

**Cause.** The worker fell back after 3 s, or after the round that requires freshness. The file's name included the token's path and the first endpoint.

**Fix.** It falls back after both rounds, or at 90% of `load_timeout`. The name has only what selects the state: the prefix and the site.

**Cost.** With endpoints that hang or are behind, the requests of a new worker wait for up to 9 s instead of 3 s.

**Tests.** `TestNewLuaWorkerAsksEveryEndpointBeforeItServesTheCache`, `TestNewLuaWorkerDoesNotReturnToAnOlderIndex`.

**Ported script.** A stopped nginx now fails `put --wait`, so `lua-serves-old-cache-beside-current-endpoint` waits only for the nodes. An independent tester (a model) saw it pass, and judged it equal.
