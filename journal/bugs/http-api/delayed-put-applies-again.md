# A delayed put applied again, over a later value

Found by an independent tester (a model). The manual listed it as a limit.

**How it showed.** A put waited 16 minutes in a paused proxy, while its retry and a later put committed. When the proxy resumed, 20 of 20 keys returned to the old value.

**Cause.** The attempt outlasted its request ID. Administration had a deadline for that, but a write of keys refused the header.

**Fix.** Every write accepts `Epilog-Deadline`, and the Go client and the commands send it. A node also adds one to each write that has none, whatever its protocol, because a follower's own retries can wait in a proxy too.

| Problem | Answer |
|---|---|
| Asking the leader would double the latency of `epilog put` at a distant site | A node whose newest block is under 3 s old issues the deadline itself. An older block only gives an earlier deadline. |
| A request for each write would halve a client's rate | Writes share one for 10 s. |
| A large upload takes over two minutes | The client extends the deadline by the size at 64 KiB/s and by its timeout, as far as the ID's lifetime allows. An HTTP trailer would be exact, but proxies drop trailers. |
| A node that has not heard of a restore issues a deadline of the lost history | An existing test caught that. The node repeats such a refused write once, with the leader's deadline. |
| A node of the previous release refuses the header | The client repeats that attempt without it. |

**Cost.** One more request to the local node for each command, and each 10 s for a client. One attempt may take at most ten minutes to reach the leader; a longer one could not be told from a delayed one.

**Tests.** `TestDelayedPutNeverOverwritesALaterValue` replaces the test that required the refusal. `TestExtendedDeadlineEndsBeforeTheRequestID`, `TestWritesShareADeadlineThatGrowsWithTheirSize`.
Six tests of the client script the answers to a write, so their client now starts with a deadline; three mock servers of the commands answer the request for one. Their expectations are unchanged.
