# The Go client aborted an upload behind a deep queue

**Found by** an independent tester (a model).

**How it showed.** An `import` of 7 MB at 1.1 Mbit/s, on loopback with its default MTU and htb's default queue, exited with 8 after 35 s in both of two runs.
With an MTU of 1,500 it succeeded in all three.

**Cause.** The queue delayed the health check by over `ProbeTimeout`. Meanwhile the request was leaving the kernel's send buffer, which the client could not see.

**Fix.** On Linux, the TCP segments that either end has received also count as progress. The import then took 53 s, twice. Other systems still count only the bytes that pass to and from the kernel.

**Test.** `TestAttemptLastsWhileItsSocketDeliversSegments`, which also requires that a stalled connection ends.
