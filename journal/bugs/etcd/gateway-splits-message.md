# A watch of etcd3gw went silent at a message over 2 KiB

**Found by** an independent tester (a model).

**How it showed.** OpenStack's gateway client got neither an event nor an error after a put of 1,400 bytes.

**Cause.** It parses each HTTP chunk as one message, which holds for etcd. The gateway wrote a message in parts, and net/http made several chunks of them.

**Fix.** The gateway frames the chunks of a stream itself. One `Write` for each message would also do, but every watch would then hold its own copy of a large revision.

**Cost.** The connection closes after a watch or a `RangeStream`.

**Test.** `TestGatewayWatchSendsEachMessageAsOneChunk`.
