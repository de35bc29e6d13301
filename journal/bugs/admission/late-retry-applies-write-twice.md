# The Go client retried after its request ID had expired

**Found by** an independent tester (a model).

**How it showed.** A 238 MB transaction lost its response on a connection that stayed open. The retry came 944 s later, committed again, and overwrote another
client's acknowledged put. A small one did the same when the command was stopped for 920 s.

**Cause.** `RetryTimeout` counts from the first failure, and one attempt can last longer than the 10 minutes for which IDs are kept.

**Fix.** The client records when the first unanswered request was written in full. Nine minutes later, by the monotonic or the wall clock, it aborts any
repetition and returns `OutcomeUnknown`. That includes the repetition that `net/http` makes by itself on a reused connection.

**Test.** `TestWriteIsNotRepeatedAfterItsRequestIDMayHaveExpired`.
