# A follower whose token a restore had lost kept serving the lost state

**Found by** a model that read the manual.

**How it showed.** Its upstream refused it, and it answered with a value of the lost history for good.

**Cause.** Only the stream told a follower of a new history. The refusal looked like a revocation, after which it must keep serving.

**Fix.** Each poll names the follower's head in a header. An upstream that refuses the token repeats that header if its restores have lost the index, and the follower records a divergence. A diverged upstream does the same for a follower at exactly its head.

**Rejected.** Stopping at any refusal from a later history. A follower that was revoked before the backup has a valid, old state.

**Cost.** Such a follower refuses reads until it has a token again. A caller without a token that knows the cluster's ID can ask whether an index was lost. An upstream of 40c47cac ignores the header.

**Test.** `TestRestoreMovesFollowersToTheNewHistory` now has such a follower, and one below it.
