# Asking the proxy which rules it serves

## Problem

`--wait` passed once the reload command exited with 0, and nginx's script inferred a reload from process IDs. Testers (models) made that pass with old rules by
killing the workers, and with a bind mount of the file. The reload script sees neither the second case nor a proxy that later restarts on an old file.

## Where the fingerprint goes

| Option | Outcome |
|---|---|
| A second file beside the output | Proves nothing about the output, as under a bind mount of it |
| The index as the fingerprint | Every commit to another prefix would change the file, and reload |
| An entry with a fixed key | Whoever sends that key matches an allow list |
| A key that no request can hold, such as one with a newline | `$uri` can hold a newline, and every address is valid in a header |
| **A variable, where the file holds whole nginx blocks** | No entry at all. `nginx-geo` got that form too, since a second `geo` block for the probe doubles the memory. |
| **Otherwise an entry whose key is a hash of the cluster's ID and the rules** | Only a reader of all the rules can compute it. It needs no stored secret, so sites and processes write equal files. |

The entry is written only with `--probe`. The state file holds its key, so that a `render` accepts a later version that another has installed; that file is then private.

## When the proxy has confirmed

One right answer is too few: nginx starts its new workers 100 ms before the old ones stop accepting. Every answer must be right for 250 ms, each on a new connection.
Each report to the node then rests on a new answer. Another version causes a reload. No answer does not, because the proxy may be overloaded.

`--probe` cannot be a default, since the proxy needs a listener for it. Without it, `--wait` says at how many nodes no proxy has confirmed.
Failing instead was rejected, because some files have no program that could answer. `render` then also looks for a replaced version of its file in the mount tables of the processes that it can see,
which catches the usual mistake: `render` on a host, and a container that mounts the file.

## nginx's script

It stays for an nginx without that listener: as a plain signal, it would let `--wait` pass for a rejected reload wherever it is installed. It now needs to see a new worker while
every old one exists, which a respawn never shows, and reloads again if it misses those 100 ms. In 40 reloads on 4 idle cores, and 40 beside 16 busy loops, it missed none.

## Old workers

`worker_shutdown_timeout` closes a proxied stream. The guess that it closes every connection was wrong: on nginx 1.22.1, a half-sent header kept its worker for the
whole `client_header_timeout`, 5 s against a shutdown timeout of 1 s. The manual's bound uses the longer one.

## Tests

`test/compat/probe_test.go` runs nginx and HAProxy in eight configurations, with reload commands that always succeed.
