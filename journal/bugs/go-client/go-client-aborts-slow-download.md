# The Go client aborted a response that was still arriving

**Found by** an independent tester (a model).

**How it showed.** At 1.6 Mbit/s, `export` and `render --once` of 10,000 keys always exited with 7. curl got the same page in 42 s.

**Cause.** An attempt's timeout grew only with the size of the request.

**Fix.** The timeout restarts whenever more of the response has arrived. For the same reason, an unanswered health check counts only if nothing arrived during it: the download itself may fill the link.

**Sequel.** A second tester (a model) showed the same for an `import` of 14 MB at 1.1 Mbit/s, so sent bytes now count too.
Those in the kernel's send buffer needed [another fix](go-client-aborts-queued-upload.md).

**Tests.** `TestAttemptLastsWhileItsResponseArrives`, which also requires that a stalled response ends, and `TestAttemptLastsWhileItsRequestLeaves`.
