# A Redis client that connected again during a reload was reset

**Found by** a run of `TestTLSClientsReconnectOnce`.

**How it showed.** The test failed once: the second connection of its Redis client was reset too.

**Cause.** By reading: one context closed the listener and the connections, each in a goroutine of its own. A client could lose its connection, connect again, and be accepted by the program that was stopping.

**Fix.** The listener closes first, and the call returns only once no accept is in progress. The HTTP server had the same order, and has the same fix.

**Test.** `TestShutdownStopsAcceptingBeforeItClosesAConnection` delays the listener's close, and failed without the fix.
