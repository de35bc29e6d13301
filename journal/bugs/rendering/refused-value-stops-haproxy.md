# A value that HAProxy refuses could reach its file, or stop that file

**Found by** an independent tester (a model).

**How it showed.** After a reboot, `render` wrote `many` into the file of a `map_ip_int`, and HAProxy did not start. After a refusal the file also stopped following while HAProxy was down. And a value over `tune.bufsize` made `render` repeat the replacement until HAProxy had taken hundreds of MiB.

**Cause.** The refusal was one flag in memory, which held everything back and ended only with a successful update. A closed connection did not count as one.

**Fix.** `render` detects the type of the map's values at each new process, and records it with any other refused entries in `.NAME.haproxy`. Such entries are [withheld](../../withheld-transactions.md) like unrenderable keys. The largest entry is tried alone before each replacement. A key or a size that HAProxy refuses is still unknown if it is first written while HAProxy is down.

**Cost.** Up to four commands for each new process of HAProxy.

**Tests.** `TestFileStaysLoadableAndCurrentWhileHAProxyIsDown`, `TestEntryOverHAProxyBufferIsWithheldWithoutRetries` and `TestHAProxyServesWholeConfirmedTransactionsThroughRandomFaults`.
