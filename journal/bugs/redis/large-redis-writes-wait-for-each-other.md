# A few large Redis writes at once were refused at an idle node

**Found by** an independent tester (a model). The third release accepted them.

**How it showed.** Four concurrent `MSET`s of 40 MiB stopped for 10 s, and two then failed. Five of six `MULTI` blocks of 20 MiB got `EXECABORT`.

**Cause.** [An earlier fix](../http-api/reads-and-writes-share-cells.md) moved these buffers to a budget of their own, whose last tier had 128 MiB. Four buffers of 32 MiB filled it,
and each waited for another to end before it could double. A `MULTI` block did not wait at all, and an aborted one kept its buffer and went on growing.

**Fix.** That tier has 256 MiB. A buffer that cannot grow in it moves to a further one, which charges the largest size at once, so that some buffer can always finish.
A block of writes waits for memory, and an aborted block releases its buffer.

Charging the largest size in the only large tier was rejected: it admits six slow uploads of 20 MiB, where the third release admitted twelve.

**A fault of the fix.** A block waited for a reservation of its own while its connection held one for the input. Another tester (a model) showed that eight blocks with one value
of 9 MiB then deadlock. A connection's input, block and replies now share one reservation, and the last tier charges the most that they can need together.

**Tests.** `TestWriteBuffersThatGrowTogetherAllFinish`, with up to 32 writers, `TestLargeMultiWaitsForTheBudgetAndReturnsItWhenAborted` and `TestMultiDoesNotWaitForTheMemoryOfItsOwnInput`.

**Cost.** Large Redis writes may take 650 MiB instead of 320 MiB.
