# Followers behind their own load balancer stay stale

**Found by** an independent tester (a model). **Not fixed yet.**

40c47cac has it too. Promise: followers.md allows a load balancer, and followers that list themselves.

**Steps.** Three followers have one upstream: a round-robin TCP load balancer over the replica and all three. Restart the replica. 25 s later none has a new commit. One logs "the upstream takes its log from this follower".

**Cause (by reading).** During the outage each poll connection lands on a follower, and is kept alive. A refused or stale answer does not close it, so no poll reaches the replica again, and a new stream needs a usable poll.

**Untried fix.** Close the endpoint's idle connections after `errUpstreamIsBelow`, and periodically while the follower is stale and its polls are too.

**Test.** The reproducer `followers-behind-own-load-balancer-never-recover`, which is expected to fail.
