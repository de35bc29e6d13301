# The floor was refused on a versioned prefix

**Found by** an independent tester (a model). It repeated on real processes, with a site that was stopped for 850 of every 900 ms. Of 3,000 changes a second in transactions of 100,
8% were refused, and the median took 5.5 s. Without versions, all committed in 5 ms.

**Causes.**

- A request under 96 KiB is staged if its version records take it past that. It paid the floor of staging when it was admitted, and again for its fragments.
- Version records were free only up to the request's own size and count. They are always somewhat larger, and a delete's are far larger.
- A fragment had at most 192 KiB, in a block every 40 ms. The floor with its versions is more than that. A transaction that ended early also left the rest of its interval unused if the next one was still waiting for its lock.
- Transactions on the same keys outdate each other's version records. Staging those again was paced like new changes, and new jobs always went before started ones.

**Fix.** A decision pays once, for its changes, when it is staged or committed. Version records count only beyond twice the floor's bytes, which still paces a small request that deletes
a large rule set. A fragment uses as much of the block interval as of its room. A job within the floor that has paid goes first and is not paced, and a new job takes the last turn.

All transactions of 65, 100, 150, 1,000 and 5,000 changes then committed, with medians of 14 ms, 27 ms, 42 ms, 0.3 s and 1.5 s, in one run each.

**What failed.** Correct charges alone passed 8 of the 11 cases of the test. The three that rewrite the same keys needed the last cause removed.
Transactions of 5,000 were still refused until [the lag that staging may cause](bug-lagging-site-cuts-staging-reserve.md) was raised.

**Cost.** A lagging site receives the floor and its versions, which is twice the log, or three times while transactions overlap on the same keys.

**Test.** `TestFloorIsCommittedOnAVersionedPrefix` failed in 10 of its 11 cases.
