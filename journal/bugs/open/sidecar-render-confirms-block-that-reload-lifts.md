# A reload of HAProxy can lift a confirmed block

**Found by** an independent tester (a model). **Not fixed yet.**

Not a regression. The caveat "Otherwise it logs a warning, and a reload under way can lift a confirmed block" (render.md) stands in for the fix, for the default set-up of a sidecar container and for `--haproxy-socket HOST:PORT`.
- Steps: `haproxy-reload-lifts-confirmed-block`, with render under `unshare --pid`.
- Expected: 403 once `--wait` has passed. Got: admitted for 0.3 s after it, with 50,000 entries.
- Repeats: 2 of 2; the control passes.
- Cause: `LiveMap.updateMap` (livemap.go) settles the installation if `findHAProxyReload` sees no worker, and the report still says `IsProbed`.
- Untried fix: ask the master's socket, which does not answer during a reload. Without either, make `--wait` say that the proxy is unconfirmed, as it does without `--probe`.

**Test.** The reproducer `sidecar-render-confirms-block-that-reload-lifts`, which is expected to fail.
