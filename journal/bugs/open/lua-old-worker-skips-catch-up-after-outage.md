# An old Lua worker skips its catch-up after an outage

**Found by** an independent tester (a model). 40c47cac has no catch-up.

**How it shows.** nginx reloads while its node is down. After the node's return, an old worker's next lookup admits an address whose block `--wait` has confirmed.

**Cause.** `catch_up` does not wait while `is_failing` is set. The flag dates from before the reload, and nothing retries until a lookup comes.

**Untried.** Skip the wait only if a catch-up has failed within about a second. That delays lookups while every endpoint hangs.
