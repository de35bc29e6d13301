# One late write moved a Go client's reads off a healthy site

**Found by** an independent tester (a model), in the fix for calls with short deadlines.

**How it showed.** A put timed out during an election. All 133 later reads went to a distant endpoint, and missed their deadline of 50 ms.

**Cause.** That fix changed the endpoint of all calls, although a late write says nothing about local reads.

**Fix.** Calls that need the leader then get an endpoint of their own.

**Test.** `TestWriteThatTimesOutLeavesReadsAtTheirEndpoint`.
