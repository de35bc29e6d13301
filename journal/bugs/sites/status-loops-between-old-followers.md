# A request looped through a follower of 40c47cac

**Found by** an independent tester (a model).

**How it showed.** An old and a new follower were each other's fallback. One `epilog status` took all their file descriptors, and local reads failed.

**Cause.** The old one neither names its sources nor passes on the callers of a request, so the new one cannot see the cycle.

**Fix.** A follower passes on at most 256 concurrent calls of old followers, and 32 while it is stale. The loop ends there with `overloaded`, at 86 descriptors in the reproducer.

**Cost.** Old followers below one new follower share that limit. A cycle of only old followers remains as it was.

**Rejected.** Recognizing the old follower by its name: names are not unique, and a wrong match would refuse a good upstream.

**Test.** `TestCallInACycleThroughAnOldFollowerEnds`.
