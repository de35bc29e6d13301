# `--wait` passed although a rendered file lacked a network

**Found by** an independent tester (a model).

**How it showed.** A key such as `block/2001:DB8::1`, written over HTTP or Redis, was left out of the file with one line in the log. `--wait` and `status` passed, and the address was not blocked.

**Cause.** The omission was only a warning, because Epilog's own lookups do not match that key either.

**Fix.** The file is installed and reloaded without the key, and the rendering then counts as failed.

**Rejected.** Keeping the last file: one bad key from any writer would hold back every later block. Converting the key: the proxy would match what Epilog does not.

**Regression.** At first `render --once` also exited with 1. A second tester (a model) showed that one such key then kept the examples' start scripts from starting the proxy.
It now logs a warning, reports the failure to the site, and exited with 0 until it got [exit code 9](../../unrenderable-entries.md).

**Sequel.** Another tester (a model) noticed that `192.0.2.1:80`, `10/8` and `192.0.2.0/33` still got only the warning. Whoever wrote them meant a rule, so they now fail too
(`TestNetworkFormatsFailForMalformedNetworks`). So do `2001:db8/32` and `2001:db8::1::2`, which a third tester (a model) tried, and a fourth one's `2001:db8:/32` and `10.0.0./24`. So do `10.0.0.`, and an address in quotes or before a comma or a comment. A word or a host name still gets a warning, because one prefix may hold both kinds of key.

**Cost.** `--wait` for the prefix and `status --stale` fail while such a key exists.

**Tests.** `TestWaitFailsWhileARenderedFileLacksANetwork` and `TestSingleRenderingThatLacksANetworkInstallsTheFileAndFails`.
