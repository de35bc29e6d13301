# A follower that had moved stayed registered at a dead fallback

**Found by** an independent tester (a model).

**How it showed.** A follower got the join token of another site while its fallback was down. Waits for an override of its previous site failed for 5 minutes.

**Cause.** The voters' copy of the dead host named the previous site, and the census did not look at the live entry under the new one.

**Fix.** A recent entry of the same process that serves another site cancels an entry from a file.

**Cost.** None.

**Test.** `TestDeadFallbackDoesNotKeepAFollowerAtItsPreviousSite`.
