# Watches that read at full speed were disconnected

**Found by** an independent tester (a model), in the fix for [slow scans](slow-scans-keep-old-states.md).

**How it showed.** 40 watches of one prefix each resumed before ten large transactions that a checkpoint had replaced. Over 30 lost their connection in mid-line, and so did the only slow scan.

| Cause | Fix |
|---|---|
| Each rebuilt layer counted as one of the five old states, although its cache held it anyway | The cache keeps the layers in use, and counts them toward its own size limits. While they exceed those, it builds no other, and watches read the fragments |
| Every response counted and could be aborted, whether or not it waited for its client | Only one that has waited for 1 s in total, while it keeps that state |

**Cost.** Slow watches that hold 128 MiB of layers make narrow watches of other old transactions read those whole. The states of responses that are not yet slow come on top of the five; replays create them one at a time.

**Tests.** `TestReadersThatWaitLessThanASecondAreNotDisconnected`, `TestWatchOfARebuiltLayerKeepsNoStreamedState` and `TestLayersInUseCountTowardTheSizeLimit`.
The readers of `TestSlowReadersKeepABoundedNumberOfStates` now pause for a second, with the same limit.
