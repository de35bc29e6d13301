# One large value to scoped followers took their upstream past its memory limit

**Found by** an independent tester (a model).

**How it showed.** A replica with a limit of 384 MiB fed 24 scoped followers. One put of 16 MiB took it to 694 MiB.

**Cause.** A stream withholds the parts of a large value until the log names its key. Each stream then joined the parts and encoded the block for itself, all at the same instant, and held that copy until its follower had read it.

**Fix.** A stream keeps only the positions of the parts. It encodes the block around the missing bytes, and reads the parts from the log again, one at a time, while it sends. A snapshot likewise sends a large value
without copying it into a frame. The bytes on the wire are the same. Sharing one copy among the streams of a scope would not have helped an upstream of many sites, since each site is a scope.

**Cost.** Each stream decodes the blocks of a large value a second time.

**Left.** A snapshot still decodes a compressed value for each stream, and copies the fragments of an open staging. Neither is charged to the memory budget.

**Tests.** `TestStreamsOfManyScopesHoldNoCopyOfALargeValue`, `TestSplitFilteredGivesTheBytesOfEncodeFiltered`.
