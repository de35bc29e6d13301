# Two rejoins at once could shrink five voters to three

A model that read the code suspected it, and a test of the consensus core confirmed it.

**Cause.** A rejoin removes the old ID and then promotes the new one. If a learner stalled between those steps, another's first step followed, and two voters could then commit. The polls for the time and for a checkpoint's hash also left out rejoining voters, which lowered their majority.

**Fix.** The stalled learner is promoted before any step that would lower the size of a majority. The polls include a learner that replaces a voter.

**Test.** `TestTwoRejoinsKeepTheQuorumSize`.
