# Reloads filled nginx's process table

**Found by** an independent tester (a model).

**How it showed.** With 32 workers, open streams and no `worker_shutdown_timeout`, nginx answered no request after 34 changes.

**Cause.** Each reload leaves the old workers while they have a response open. At 1,024 processes nginx stops its workers without starting others.

**Fix.** `render` counts the children of the nginx that listens at the probe's port, and fails the reload while fewer than two generations fit. It retries every 5 s. It cannot count processes that it cannot see.

**Cost.** One pass over the process table for each reload. Changes wait while nginx is full.

**Tests.** `TestReloadWaitsBeforeNginxRunsOutOfProcesses`, on a model of the process table.

**Ported script.** `nginx-reloads-accumulate-old-workers` now passes `--trust-reload`, which `--reload` without `--probe` needs. An independent tester (a model) saw it pass, and judged it equal.
