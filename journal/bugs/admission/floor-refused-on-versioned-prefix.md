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
Transactions of 5,000 were still refused until [the lag that staging may cause](lagging-site-cuts-staging-reserve.md) was raised.

**Two regressions,** found by an independent tester (a model) on a link with 1.4 times the rated load.

- Deleting versioned rule sets of 4 MB counted as the floor, and left the site 5 s behind, or 8 s without compression. A decision whose records exceed twice what its changes account for
  now gets no floor, and those runs reach 0.8 and 0.6 s. Letting it use the floor within the margin of the lag still gave 2.7 and 4.7 s.
- Eight transactions on the same keys staged their outdated records without a pace, and left it 6.7 s behind. That exception is gone. Such a transaction now waits for the one before it, and the lag is 2.3 s.

**Later.** The same tester found that such staged writes [spent the reserve of staging](batches-take-staging-reserve.md).

**Cost.** A lagging site receives the floor and its versions, which is twice the log. Transactions of 96 KiB to 2.5 MB on the same versioned keys no longer overlap.

**Tests.** `TestFloorIsCommittedOnAVersionedPrefix` failed in 10 of its 11 cases. The regressions have `TestVersionRecordsOfDeletedRangesFollowTheSite` and `TestTransactionsOnTheSameKeysStageTheirVersionsOnce`.
