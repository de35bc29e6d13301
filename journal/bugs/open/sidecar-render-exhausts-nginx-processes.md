# A sidecar renderer can reload nginx until it stops answering

**Found by** an independent tester (a model). **Not fixed yet.**

Not a regression. The caveat "It counts them on Linux, if it can see nginx's processes" (render.md) describes it.
- Steps: `render-reloads-accumulate-nginx-workers`, with render under `unshare --pid`, as in a container that signals nginx's container.
- Expected: the reload is held back. Got: after about 35 changes nginx has 1,024 old workers and answers nothing.
- Promise: docs/proxies.md, "until `render` must hold the reloads back".
- Repeats: 2 of 2; the control (shared namespace) passes.
- Cause: `File.checkNginxProcesses` (internal/cli/render/processes.go) returns nil if it sees no nginx. Unlike the path for HAProxy, it logs no warning.
- Untried fix: warn if `--probe` answers as nginx and no such process is visible; keep the earlier wording of proxies.md for that case.

**Test.** The reproducer `sidecar-render-exhausts-nginx-processes`, which is expected to fail.
