# With `hidepid`, a new `cache_directory` left a silent registration

**Found by** an independent tester (a model). 40c47cac's module does not register.

**How it shows.** With `hidepid=2` and workers that are not root, a reload with another `cache_directory` fails every wait for the prefix until `site forget-render`.

**Cause.** `compute_instance_id` includes the cache's directory if the master is hidden. The two IDs report side by side, so neither succeeds the other.

**Fix.** The argument of `-c` comes from `ngx_argv`, nginx's own copy of its arguments, which each worker inherits. So the rule for a hidden master is gone. The master's process ID was rejected, because two masters overlap in an upgrade of nginx's binary.

**Cost.** nginx must export that symbol, as it does for its dynamic modules and for the Lua module's own calls. Debian's 1.22.1 was tried.

**Test.** `TestLuaRegistrationOutlastsANewCacheDirectory`, which now hides the other processes. `-c` also counts without a master now, so the tests that stand for a reload by a second process give both one path.
