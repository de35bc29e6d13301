# A body that was never sent held its connection for good

Found by an independent tester (a model).

`GET /healthz` or a watch announced one byte and did not send it. The connection stayed, and so did the watch of a revoked token.

**Cause.** Only a handler that read the body set a deadline. Otherwise `net/http` reads it before the first byte of the response, without one.

**Fix.** A route without a body reads and discards up to 64 KiB under the usual deadline before it starts. The server's own handler of `OPTIONS *` had the same gap and is off, and the dashboard and the metrics now have a write deadline.

**Test.** `TestUnsentBodyEndsTheConnection`.

**Cost.** None.
