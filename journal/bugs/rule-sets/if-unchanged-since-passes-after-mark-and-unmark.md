# `apply --if-unchanged-since` passed after a deletion under a temporary mark

**Found by** an independent tester (a model), in the attempt to fix [a needless refusal](if-unchanged-since-fails-beside-temporary-blocks.md). No release had it.

**How it showed.** After the review, a longer prefix was marked, one of its keys deleted, and the prefix unmarked. Once the reviewed index was gone, the apply exited with 0 and put the key back.

**Cause.** The deletion was judged by the marks at its time, so the newest state was taken for the reviewed one.

**Fix.** That attempt is undone. The command reads only the reviewed index, or exits with code 3.

**Cost.** The needless refusal is back.

**Test.** The last case of `TestIfUnchangedSinceOutlivesTheLogBesideKeptKeys`. The tester's script passes.
