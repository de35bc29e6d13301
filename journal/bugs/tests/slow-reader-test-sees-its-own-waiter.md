# A test of slow readers took its own set-up for a waiting watch

**Found by** a run of CI, and again in one of at most 150 repeats with the race detector.

**How it showed.** `TestSlowReadersOfManyTokensDelayNoSmallerRevision` reported that the watch waited for other tokens' memory.

**Cause.** The test watched for waiters while it filled the budget, and a `TryResize` that fails counts as a waiter for an instant.

**Fix.** It starts watching after the budget is full, and still before the watch opens.
