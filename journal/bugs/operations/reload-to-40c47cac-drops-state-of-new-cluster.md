# A reload to 40c47cac left a node of a new cluster with an empty store

**Found by** an independent tester (a model).

**How it showed.** In a cluster that this release had founded, and before its first checkpoint, the handover succeeded and the node served nothing.

**Cause.** The first block continues from an index that the clock chose. 40c47cac takes that for a divergence, and its `--check` does not read the log.

**Fix.** `--check` now also prints that it can replay such a log. While a node's replay would start at that block, it refuses a program that does not say so, and serves on.
A new handover version would have refused every reload between the two releases.

**What remains.** No running program can refuse a restart with 40c47cac, and a replica of 40c47cac cannot follow such a cluster from its first block. The changelog says so. A checkpoint right after the founding might cover both, and was not tried.

**Test.** `TestHandoverRefusesAProgramThatCannotReplayTheFirstBlock`.
