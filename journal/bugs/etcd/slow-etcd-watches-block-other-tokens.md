# One token's slow etcd watches delayed those of other tokens

**Found by** an independent tester (a model).

**How it showed.** One token read 20 revisions of 9.6 MB at 2 Mbit/s each. Another token's watch got a revision of 100 KB 10 s late.

**Cause.** Every encoded revision was charged to the clients without a token, so all tokens queued for one cell. An encoding also kept one of the four
encoding slots while it waited for memory.

**Fix.** Each token has its own entry for a revision, charged to its own cell. It takes the bytes of another token's entry if there is one, and
`Reservation.TryJoin` then counts them for both tokens and once in the total. An encoding that finds no memory only measures the revision, leaves its slot, and waits.

**Options that lost.** Charging only the first token lets a slow token fill the cell of a fast one. A copy for each token multiplies the memory.

**Cost.** A revision that has to wait for memory is encoded twice.

**Tests.** `TestWatchesThatWaitForMemoryDelayNoOtherToken`. `TestTokensShareOneCopyOfARevision` and `TestJoinedMemoryCountsForEachTokenAndOnceInTotal` cover the sharing.
