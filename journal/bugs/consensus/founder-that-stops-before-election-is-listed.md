# A founder that crashes just before the first election stays listed (open)

**Found by** an independent tester (a model).

**How it shows.** One of three restored voters crashed 0.8 s after its start, without a Raft log. `member list` showed three voters. After a second one crashed and the first returned, no write committed
until the second returned too. It repeated in 4 of 5 restores and 4 of 4 foundings. Nothing is lost.

**Cause.** The first leader lists absent voters as learners only once, and takes a recent probe response for presence.

**Why it is open.** No fix was tried, for lack of time. A voter whose last response shows no log, and that has sent no Raft response, could count as absent.

**Test,** expected to fail: `TestFirstLeaderRetiresAFounderThatStoppedWithoutALog`.
