# Two very large etcd reads can wait for each other (open)

**Found by** an independent tester (a model), as the remainder of [an earlier bug](etcd-reads-wait-for-each-other.md).

**How it shows.** Two `Txn` calls have a request of 100 KB and a response of 250 MB, beside 20 readers of 12 MB of the same token. In 3 of 6 rounds neither proceeded until one got `overloaded` after 10 s. No answer is wrong.

**Cause.** By reading: a waiting call can move its request's charge only if the tier of that size has room. Otherwise both keep theirs in the last tier, and each asks for all of it.

**Why it is open.** Waiting without a charge was tried, and left memory unbounded. Asking for less than twice the partial response would narrow the case further, and was not tried.

**Test,** expected to fail: `TestCallLeavesTheLastTierWhileThatOfItsRequestIsFull`.
