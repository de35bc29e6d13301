# The Go client read backward after `GetHistory`

**Found by** an independent tester (a model).

**How it showed.** A client saw a commit through `GetHistory`, failed over, and then read the older value.

**Cause.** Each method had to record the index of its answer, and `GetHistory`, `GetRuleSet`, `CheckRuleSet`, `Backup` and a failed condition did not.

**Fix.** `sendAttempt` records the `Epilog-Index` of every response that answers from the state, and the methods no longer do. A `condition_failed` response now has that header.
The status is exempt, because a node that is not ready answers it too.

**Test.** `TestEveryAnswerFromTheStateRaisesHighestIndex`.
