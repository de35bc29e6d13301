# A proxy that refused one subflow stopped the follower

**Found by** an independent tester (a model). It was a regression of the [subflows](../../follower-subflows.md).

**How it showed.** Behind nginx with `limit_conn 8` and 5% loss, a follower was 82 s behind after 80 s, with 72 sessions.

**Cause.** A proxy's own status may hide segments that were lost, so it ends the stream. Each new stream opened as many subflows, and ended in the same way.

**Fix.** A failed request for a subflow, or a proxy's 429 or 503 to any request while subflows are open, closes them all. For five minutes that address then gets a quarter as many, down to none.
The tester's follower now had two sessions, and was at most 1.6 s behind.

**Option that lost.** Ignoring the refusal would keep the subflows that fill the proxy's limit, which locks out the follower's polls and writes.

**Cost.** One new session for each reduction. A proxy that queues the surplus requests instead of refusing them is not noticed.

**Test.** `TestFollowerKeepsItsStreamBehindAProxyThatRefusesSubflows`.
