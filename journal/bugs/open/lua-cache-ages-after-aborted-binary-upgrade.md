# The Lua cache stops recording its freshness after a second writer has left

Found by an independent tester (a model).

**How it shows.** nginx gets SIGUSR2, and its new master SIGQUIT. The prefix stays unchanged for longer than `max_staleness`. A reload while the node is down then gives 500, although the rules were fresh 2 s earlier.

**Cause.** `must_restore_cache` compares only indexes, so the remaining worker records its freshness in a file that has been replaced. 40c47cac fails too.

**Untried fix.** Also restore a replaced file whose `fresh_at` is more than two barrier intervals behind the worker's.

**Test.** The reproducer `lua-cache-ages-after-aborted-binary-upgrade`.
