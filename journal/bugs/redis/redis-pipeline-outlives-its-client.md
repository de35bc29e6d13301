# A Redis pipeline of slow commands outlived its client

**Found by** an independent tester (a model).

**How it showed.** At a cut-off site, clients sent `EPILOG.MININDEX` and 100 `GET`s, timed out and reconnected. Each closed connection went on waiting 3 s for each command, until 10,000 filled the listener.
A closed connection with 30 `MULTI` blocks deleted 22 members that were added 20 s later.

**Cause.** Only a write to the socket reveals that the client has left. A pipeline sent its replies at 48 KiB, or when one flush of plain writes took long. Nothing bounded the time of other commands.

**Fix.** After any command that may wait or scan, the pipeline sends its replies so far if 500 ms have passed. A closed connection ends at the second such write.

**Test.** `TestPipelinePausesAfterASlowCommand`.
