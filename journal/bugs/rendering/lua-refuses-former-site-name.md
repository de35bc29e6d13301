# New Lua workers were refused for their site's former name

**Found by** an independent tester (a model), in a review of the Lua module.

**How it showed.** After the replica in the option `site` had joined a site, the rules froze at the next reload.

**Cause.** Each scan sent the parameter `site`, which refuses a misspelled name, but also a former one.

**Fix.** Only a worker without rules and without a cache sends the parameter. Retrying without it at that error was rejected, because a misspelled name would pass.

**Cost.** None. A new server needs the present name.

**Tests.** `TestNewLuaWorkerKeepsTheFormerNameOfItsSite`. Its first version passed without the fix, because the new worker read the change from the old one's cache.
