# A wait for memory could fail an upload as too slow

**Found by** an independent tester (a model), as a lead from the code. It was not repeated on real processes.

**Cause.** An upload must send 1 MiB every 10 s. A transaction's reservation grows while its body arrives, and that wait, of up to 10 s, counted against the client.
The next read then failed with `invalid_request`, which no client retries.

**Fix.** The deadline is suspended during the wait.

**Test.** `TestWaitForMemorySuspendsTheDeadlineOfTheBody`.

**Cost.** None.
