# Idle client connections took every file descriptor

**Found by** an independent tester (a model).

**How it showed.** With more connections than its limit of open files, a site stopped applying until they closed. A voter failed to sync its log, and repaired it from a snapshot. No data was lost.

**Cause.** The listeners' connection limits ignored `RLIMIT_NOFILE`.

**Fix.** The listeners close a connection whose descriptor is in the highest quarter of the limit, or the highest 4,096 if that is fewer. The kernel assigns the lowest free descriptor, so that needs no count of open connections.

**Cost.** Clients are refused that much earlier, also on the metrics port.

**Test.** `TestClientConnectionsLeaveDescriptorsForTheNode`.
