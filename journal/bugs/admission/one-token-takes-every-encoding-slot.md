# One token's resumed etcd watches of large revisions delayed another token's

**Found by** an independent tester (a model), who checked [an earlier fix](../etcd/resumed-etcd-watches-stall-live-ones.md).

**How it showed.** Beside 40 watches that resumed over revisions of 14 MB, another token's live watch was 9 s late, and 28 s beside 100.

**Cause.** The four slots in which large revisions are encoded had one queue for all tokens.

**Fix.** A token has at most three encodings that run or wait in that queue.

**Cost.** One token alone encodes three revisions at once instead of four. Its own live watch of a revision over 64 KiB still queues with its resumed ones.

**Test.** `TestOneTokenCannotTakeEveryEncodingSlot`.
