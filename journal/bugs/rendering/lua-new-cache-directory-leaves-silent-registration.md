# A new `cache_directory` left a silent registration

**Found by** an independent tester (a model), in a review of the Lua module's registration. It was a regression.

**How it showed.** After a reload with that option, every wait failed until `site forget-render`.

**Cause.** The file ID came from the cache's directory. Old and new workers report side by side for 100 ms, and the node keeps two IDs that have done so.

**Fix.** The ID comes from the boot, the PID namespace and the root directory. The master's process ID was rejected, because two masters overlap in an upgrade of nginx's binary.

**Cost.** If `/proc` hides the master, only the directory tells apart two instances that differ in `-c`. It still counts there, so a change of it still needs `forget-render`.

**Tests.** `TestLuaRegistrationOutlastsANewCacheDirectory`.
