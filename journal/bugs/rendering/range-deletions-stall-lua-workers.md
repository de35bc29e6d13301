# A series of range deletions stalled nginx's workers

**Found by** an independent tester (a model).

**How it showed.** 600 `delete_prefix` beside 500,000 keys left every request unanswered for 16 s.

**Cause.** Each range visits every key, and the watch never yielded while its socket had lines.

**Fix.** The watch pauses after 5 ms of work. Once ranges have taken 0.5 s beyond a tenth of the time, a scan replaces them, so that a later block does not wait for all of them.

**Cost.** The pauses take a fifth of the time in a backlog.

**Tests.** `TestLuaModuleScansInsteadOfApplyingASeriesOfRanges`.
