# Lua workers can serve the cache of another nginx

**Found by** an independent tester (a model). **Not fixed yet.**

, which took the endpoint and `token_file` out of the cache's name. A regression from 40c47cac by reading: that module has no cache, and raises an error here. The script always uses the checkout's `lua/`.
- Steps: two instances of nginx on one host (`nginx -c FILE`, so one prefix directory), both with `prefix = "edge/"` and `site = "-"`, one for production and one for a test cluster. Production's node is down, and its nginx reloads.
- Expected: production's rules, or an error. Got: the test cluster's routes, and 200 for a blocked address.
- Promise: The manual's new sentence asks for a `cache_directory` each, but a configuration of 40c47cac cannot have one, and nothing detects the collision.
- Repeats: 2 of 2; the control passes.
- Cause: `Cache.open` (lua/epilog/cache.lua) names the file by `ngx.config.prefix()`, `site` and `prefix`.
- Untried fix: add the instance's identity (the path of its configuration or PID file); or store the endpoints in the header, and use the file only if they overlap with the current ones.

**Test.** The reproducer `lua-serves-cache-of-another-nginx-instance`, which is expected to fail.
