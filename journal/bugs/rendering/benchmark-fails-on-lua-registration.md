# `epilog-bench proxies --cases nginx,haproxy` waited for the stopped nginx

**Found by** a developer (a model), by reading.

**Cause.** The registration of the Lua module outlasted the first case, and the second waits for every renderer of the prefix.

**Fix.** That nginx has `ephemeral = 3`.

**Tests.** None in CI, which does not run this order. It was run once with 2,000 entries.
