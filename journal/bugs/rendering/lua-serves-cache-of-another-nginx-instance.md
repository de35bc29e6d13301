# Lua workers served the cache of another nginx

**Found by** an independent tester (a model).

**How it showed.** After a reload while its node was down, nginx served the rules of a second instance with the same prefix directory.

**Cause.** The cache's name did not identify the instance.

**Fix.** The name includes the master process's `-c` argument.

**Cost.** A restart with another spelling of that argument starts without a cache. Where `/proc` hides the master, each instance still needs a `cache_directory`.

**Tests.** The tester's script, with two instances of nginx. The Go tests run nginx without a master process, and do not cover this.
