# `--wait` passed while nginx's Lua workers had old rules

**Found by** an independent tester (a model).

**How it showed.** After the module's token was revoked, `put --wait` and `status --stale` passed, and nginx admitted the blocked address.

**Cause.** The node did not know of nginx.

**Fix.** The first worker reports the lowest index of all workers, through the registration that `render` uses. One registration for each worker was rejected, since a node tracks 128. A shared dictionary was rejected, since every configuration would have to declare it; the workers use small files beside the cache.

**Cost.** A wait takes up to 0.2 s more. Each worker runs a timer ten times a second. A stopped nginx fails waits until it is unregistered, unless `ephemeral` is set. An nginx whose first endpoint has never accepted a report is not covered, and only its log says so.

**Tests.** `TestWaitCoversEveryLuaWorker`, `TestEphemeralLuaRegistrationEndsWithNginx`.
