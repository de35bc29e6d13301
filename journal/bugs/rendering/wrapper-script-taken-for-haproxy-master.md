# No wait passed under a script with "haproxy" in its name

**Found by** an independent tester (a model).

**How it showed.** The map and the file had the block, and each `--wait` timed out.

**Cause.** Any such parent counted as a master, and one without a handler of SIGUSR2 as reloading.

**Fix.** A master has the same first argument as its worker, which is a fork of it.

**Cost.** None.

**Tests.** `TestScriptThatStartsHAProxyIsNotAReloadingMaster`.
