# Just after a start, another Redis connection missed an acknowledged write

**Found by** an independent tester (a model).

**How it showed.** A site restarted under writes. A `SET` returned in 20 ms, and a `GET` on another connection then returned the old value, at a staleness of 0.6 s.

**Cause.** The wait for the local apply was a read, which a node that is not ready refuses at once. The node then became ready before it had applied the write.

**Fix.** A write waits for the store's index, whether or not the node is ready.

**Cost.** While a node catches up, each Redis write or batch of pipelined writes takes up to 1 s, as at any node that lags.

**Test.** `TestWriteAtANodeThatIsNotReadyWaitsForTheLocalApply`.
