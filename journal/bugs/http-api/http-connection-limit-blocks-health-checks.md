# Watches and idle connections filled the HTTP connection limit

**Found by** an independent tester (a model), from the code.

**How it showed.** In a test with a limit of two, a third watch got no answer, nor did `/healthz` beside two idle connections. The real limit of 32,768 was not
run, because the machine allows 20,000 descriptors.

**Cause.** The listener stopped accepting at the limit. It counted watches, of which a node promises 100,000, and idle connections, which last five minutes.

**Fix.** A connection does not count while it streams a watch. At the limit, a new connection replaces the one that has been idle longest.

**Option that lost.** A higher limit would let clients without a token hold four times the memory.

**Cost.** At the limit, a client can lose an idle connection just as it sends a request.

**Tests.** `TestWatchesDoNotCountTowardTheConnectionLimit` and `TestIdleConnectionsDoNotBlockANewOne`.
