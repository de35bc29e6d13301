# A site stayed stale although the new state fitted on its disk

An independent tester (a model) found it. On a disk of 1.6 times the data, every value grew by 2%, and the site never caught up.

**Cause.** The store gave up its old state for a snapshot only if the data had shrunk. That rule keeps a site serving while another program fills the disk briefly.

**Fix.** It also does so once it has applied nothing for want of space for a whole `log-retention`.

**Rejected.** Doing so at once would turn every brief shortage into refused reads.

**Test.** `TestLargerStateReplacesTheOldOneAfterALastingShortage`.

**Cost.** The site refuses reads during that download. If another program takes the freed space, it refuses them until space is freed.
