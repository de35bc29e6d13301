# Metrics, dashboard and packaging

## Request metrics

Timing a request with a Prometheus histogram costs 133 ns on one core and allocates nothing (`BenchmarkRecordLatency`, one
run on a loaded machine). Four cores that do nothing else reach only 3.3 million observations per second together, because
they share its cache lines. That is far above HTTP's request rate, but it would cap pipelined Redis reads. So HTTP is timed
and the other protocols are only counted. Unknown staleness is `+Inf`, so that a threshold alert fires on it.

## Dashboard

The files are public and the page calls the ordinary API with a bearer token. A cookie session would have needed CSRF
protection on every write. The spread of a commit comes from repeated `/v1/fleet/wait` calls, whose polls are limited to
2,500 per second, so at 1,000 sites it overstates the time. The page says so. The 1,000-site browser test uses synthetic
responses; the others use real processes.

## Following the manual

The Debian package was installed, and each node ran as its unprivileged user in its own network namespace, with the
unit's command line and TLS on the voters' listeners.

| Step | Result |
|---|---|
| Restart of all 8 nodes in turn, renewal, a new authority, and a replaced voter, under load | The history checker passed (16,729 operations checked for linearizability). None of 106 `epilog put` commands failed. No certificate change needed a restart. |
| A cloned site | `epilog status` named it. After renewal and revocation only the original received commits. |
| A retired site | It did not receive a commit made 3 s later. |
| Search for 88 token and private-key lines in debug logs, data directories, an export, status, history and metrics | No match |

One defect: `epilog status --stale` succeeded and printed nothing while nodes had alarms. That hid the clone, and would let
a rolling restart continue past a voter that does not vote. It now lists them and fails.

The machine had no running systemd and no container engine. The unit passed `systemd-analyze verify`, with an exposure of
1.5, and the system calls that `strace` saw a voter make are inside its filter. The Dockerfile has not been built.
