# Two nginx containers with one cache volume failed most waits

**Found by** an independent tester (a model). It is a regression from [the old workers' reading of the cache](../../lua-old-workers.md).

**How it shows.** Two healthy containers of one image share `cache_directory`. 5 of 8 waits of 10 s fail.

**Cause.** Both write one file. Each first worker reported index 0 unless the file was its own, and wrote it again at the next line of its watch.

**Fix.** The rule on who owns the file is gone. A first worker whose file was replaced reports as much as the other's file has, and replaces that only once it has lacked a change for 0.5 s.
A file for each container was rejected: a container's ID changes at each start, so the next one would have to choose among leftovers, and to delete those that are as large as the prefix.

Reading the code showed two more shared files, whose names now have the ID. With one record for each worker number, a healthy container hid the other's hung worker. With one temporary file, a container could rename the other's incomplete one.

**Cost.** Once the file's writer has ended, the next wait takes up to 2 s longer, and the file's time of freshness stands still until that change. Each container start or reboot leaves 80 bytes for each worker, and a kill during a write leaves that temporary file.
Containers with one path but different clusters or sites still replace each other's file, and fail waits.

**Test.** `TestWaitCoversLuaContainersWithOneCacheDirectory`. Its first version had the default timeout, and passed without the fix, in 126 s.
