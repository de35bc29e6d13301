# A renderer stays registered

`apply --wait`, `status` and the alerts passed while a proxy ran old rules, in three ways:

- A `render` whose token had expired could not report either. Its node forgot it after 10 minutes, or at once at a restart.
- `reload.sh` proved that HAProxy had read the request, not that it had accepted the configuration.
- `nginx -s reload` exits with 0 once it has sent the signal. We found this one by looking for more of the same kind: with a
  port in use, the master keeps the old configuration and `apply --wait` exited with 0.

## Where the registration lives

The options differ in what they guarantee, and none was timed.

| Option | Result |
|---|---|
| In memory, with a longer lifetime | A restart still forgets, and any lifetime ends in a wrong answer. |
| A replicated record | It survives a lost disk. But a read-only token would cause writes, and a site that is cut off could not register. |
| A file in the node's data directory (chosen) | It is written only when a file is added or removed. A node that loses its disk forgets a renderer that cannot report. |

After a restart each entry is `silent` until its next report. A grace period would have been one more window with a wrong
answer; the alert already waits a minute.

## What ends it

SIGTERM used to. But every reboot and `systemctl restart` sends it, and the next start can fail on a mistyped flag or an
expired token, before it can report anything. So only SIGINT, which is a person at a terminal, and `site forget-render`
unregister. The cost falls on containers whose host name changes at each start: they need a fixed name or SIGINT as their stop
signal. The example scripts render into temporary directories, and so had to switch to SIGINT.

A successful `--once` no longer removes a running renderer's entry, because units run one before they start the real process.

## The warning before a token expires

A series for each token would give the names to every reader of `/metrics`, though only administrators may list them. So there
is one timestamp, the earliest. Its weakness is that tokens that are always issued for under 7 days keep the alert firing.
A secret that a rotation has replaced counts only while a renderer uses it; otherwise each rotation would alert for a day.

## Reloads

HAProxy's `show proc` counts failed reloads. nginx has no such answer, so its script waits for a new worker, and a rejection by
the master shows only as the command's timeout. With the previous reload commands, the test in `test/compat/feed_test.go` gets
exit code 0 from `apply --wait` for both programs, and with these it gets 9.
