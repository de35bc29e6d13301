# A Go client moved to an endpoint that could not answer within its deadline

**Found by** an independent tester (a model), in [the fix for short deadlines at a stale site](go-client-stays-at-stale-site.md).

**How it showed.** A client listed its site and a voter 170 ms away, and read with a timeout of 100 ms. After the site had been stale for a few seconds, every read failed at the voter, also once the site was current.

**Cause.** A probe moved later calls to a current endpoint however long that had taken to answer.

**Fix.** A probe records that latency, and a call ignores a result whose latency exceeds its own remaining time.

**Cost.** Such calls get the site's stale answers, with a warning. A call with a longer deadline, or one that times out at the stale site, still moves the whole client.

**Test.** `TestReadsStayAtAStaleEndpointIfTheCurrentOneExceedsTheirTimeout`.
