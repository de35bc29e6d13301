# A Go client stayed at an endpoint beyond its timeout

**Found by** an independent tester (a model).

**How it showed.** A client reads with a timeout of 100 ms, and its second endpoint is 170 ms away. Its site pauses for 6 s. All 30 reads after the site had recovered failed.

**Cause.** Several paths can prefer a distant endpoint: a check in the background, a watch, or any call with a longer deadline. Earlier fixes kept one path after another from doing so.
Nothing moved the client back.

**Fix.** After a read has passed its deadline, the check in the background compares the endpoint's latency with that read's timeout. If it is longer, later calls start at the freshest
endpoint that answers within that timeout, however the client came to be where it is.

**Cost.** One more probe of all endpoints after such a timeout.

**Test.** `TestReadsReturnFromAnEndpointThatExceedsTheirTimeout`, for a site that has recovered and for one that is still stale. Both cases fail without the fix. Its earlier form, which was expected to fail,
had an endpoint that gave its status at once and never answered the read. That is a slow but healthy endpoint, which the client keeps, so the test now delays every response, as the tester's script does.
