# Returning scoped followers took their upstream past its memory limit

**Found by** an independent tester (a model). It was a regression of 5bf24445.

**How it showed.** Followers of 14 scopes returned after ten large transactions. Their upstream, limited to 256 MiB, held 262 to 297 MiB and disconnected clients for over 20 s.

**Cause.** A scope's ring of 256 filtered blocks evicted a large block only when the block 8 later was a miss. A returning stream decoded the large ones again and found the small ones, so it evicted nothing.

**Fix.** Large blocks have a ring of 8, and the rule for eviction is gone. The tester suggested comparing each block with the head, but a stream's idea of the head can be old.

**Cost.** A lagging stream can overwrite a large block that a current one then decodes again.

**Test.** `TestReturningScopedStreamLeavesFewLargeBlocksInMemory` found 64 large blocks retained before the fix.
