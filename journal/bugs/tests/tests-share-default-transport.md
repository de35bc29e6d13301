# A test's HTTP request failed when another test closed its server

**Found by** a developer (a model) who repeated each test on crowded cores.

**How it showed.** `TestEachMountAgainstEachCaller` failed within 18 runs, with "CloseIdleConnections called".

**Cause.** `httptest.Server.Close` closes the idle connections of Go's default transport, which parallel tests used too.

**Fix.** Tests and their proxies use `testutil.HTTPClient`, and the linter refuses the default client.

**Test.** The same test, repeated.
