# A client's second watch resumed in a forked log

**Found by** an independent tester (a model), in [an earlier fix](watch-resumes-after-index-of-lost-log.md).

**How it showed.** One Go client had scanned two prefixes in a log that was then lost. The first watch ended with `history_mismatch`. The second was accepted, and missed an acknowledged block.

**Cause.** A refusal deleted the indexes of that log, which all watches of the client share.

**Fix.** They stay. A watch presents another log only if a scan or a `Get` of overlapping keys has returned exactly its index since the refusal.

**Considered.** One refusal for each prefix. A second watch of the same prefix would have passed.

**Cost.** Until the surviving log has passed the lost indexes, each new watch needs a read first. `Watch` takes only an index, so it cannot tell two callers apart that have read overlapping keys at the same index in different logs.

**Test.** `TestEachWatchFromALostIndexIsRefusedUntilItsKeysAreReadAgain`. `TestWatchResumesOnlyInTheLogOfItsIndex` required a refused watch to pass without a scan, and now requires the opposite.
