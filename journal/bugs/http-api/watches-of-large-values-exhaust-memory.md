# Watches of large values ran a node out of memory

**Found by** an independent tester (a model).

**How it showed.** 150 HTTP watches resumed at different puts of a 16 MB value, and read 1 MB a second. The replica grew from 750 MiB to 4,955 MiB, or crashed under a limit of 4 GiB.

| Cause | Fix |
|---|---|
| A watch assembled each value from its fragments, and held it until the client had read it. Only watches of the same index shared the copy | It sends the value part by part. Callers that need only the keys load no part |
| The caches of decoded blocks did not count the parts of a value. So 12 MiB of cache could hold 2 GiB, also for a single watch that keeps up | They count them |

With the first fix alone, the tester's run peaked at 3,286 MiB. With both, it peaked at 835 MiB.

**Not chosen.** Charging each value to the memory budget would have made watches wait for slow ones.

**Cost.** A text value is read twice, because JSON needs to know first whether it is UTF-8. If its fragments leave the log meanwhile, the connection breaks, and the watch then gets `compacted`.

**Tests.** `TestWatchesOfDifferentLargeValuesDoNotEachHoldTheirValue` and `TestStalledWatchesHoldNoCopyOfALargeValue` each failed without one fix. The second replaces `TestStalledWatchesShareALargeValue`,
which allowed one copy. `TestWatchReceivesValuesThatSpanFragments`, `TestWatchSendsValuesThatSpanFragments` and `TestSplitPutEqualsWholePut` check the bytes.
