# A forked voter renewed a lease whose lock it had lost

**Found by** an independent tester (a model), in [an earlier fix](node-renews-lease-whose-key-it-has-lost.md).

**How it showed.** The only voter returned to a machine image and granted a lock. A vouch continued from the site's longer log, and the lease still renewed at that voter.

**Cause.** Only a restore's record marked a put as lost. A forked state is replaced within its history.

**Fix.** The first start of a term that the two states do not share gives the index of the fork. Every later put counts as lost.

**Cost.** Each replacement of a state reads both lineages once more.

**Test.** `TestLeaseThatLosesAKeyInAForkEndsAlsoAfterAHandover`.
