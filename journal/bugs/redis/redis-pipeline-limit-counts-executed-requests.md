# Executed requests counted toward the limit of a Redis pipeline

**Found by** an independent tester (a model), from the code.

**How it showed.** In a test with a limit of 1 MiB, a client that never had over 200 KB unanswered got `too_large` and was disconnected. It wrote each batch before it
read the replies of the previous one.

**Cause.** The input buffer dropped its executed requests only once it held no complete one. Read-ahead kept appending, so that never happened.

**Fix.** A full buffer drops them before it grows, if they are over 1/64 of it. The threshold bounds the copying.

**Test.** `TestExecutedRequestsDoNotCountTowardThePipelineLimit`.
