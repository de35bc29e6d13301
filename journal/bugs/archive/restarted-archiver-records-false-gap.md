# A restarted archiver recorded a false gap

Found by an independent tester (a model). A regression from 40c47cac.

**How it showed.** About one restart in 12 with a backlog, in a directory on ext4, recorded a gap in an intact archive.

**Cause.** `checkReplay` listed the log while the receiver wrote it. A directory's listing can miss one new file and have the next.

**Fix.** `findChain` lists again, and takes a segment for missing only if the chain ends before it twice. A bound at the archiver's own end would not have covered `restore plan`, which had the same race.

**Cost.** A refusal at a real gap reads the headers twice.

**Test.** `TestSegmentThatOneListingOmitsIsNoGap`.
