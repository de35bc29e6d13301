# A Go client with short deadlines never left a hung endpoint

**Found by** an independent tester (a model).

**How it showed.** With a deadline of 2 s for each call, all 18 puts in 35 s failed at a paused or partitioned endpoint, although the second was healthy.

**Cause.** The preferred endpoint changed only if another answered within the same call. The health check ended with the call.

**Fix.** If a call's context ends during an attempt, the client asks that endpoint for its status in the background, and prefers a fresher one unless it is current.
Moving on without that check would leave a healthy local node after each canceled call.
A second tester (a model) found that the client then stayed at a current site that reached no voter. It now also moves to the next current endpoint
after the deadline of a call that needs the leader.

**Cost.** Those status requests, at most one check at a time for each endpoint. Calls still fail until the check has ended.

**Test.** `TestCallsWithShortDeadlinesFailOver`.
