# A Go client can stay at an endpoint beyond its timeout (open)

**Found by** an independent tester (a model).

**How it shows.** A client reads with a timeout of 100 ms, and its second endpoint is 170 ms away. Its site pauses for 6 s. All 30 reads after the site has recovered fail.

**Cause.** `startEndpointCheck` probes without a deadline, which skips the comparison of the probe's duration with the calls' timeout. Nothing moves the client back.

**Why it is open.** No fix has been tried yet.

**Test,** expected to fail: `TestReadsReturnFromAnEndpointThatExceedsTheirTimeout`.
