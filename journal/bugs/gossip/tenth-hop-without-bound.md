# A site ten hops from the voters got no bound on its staleness

**Found by** an independent tester (a model), on real processes. The [proofs of staleness](../consensus/unsigned-confirmations.md) caused it.

**How it showed.** In a chain of 12 sites, the last three applied every commit, but their staleness rose without end after the voters restarted.

**Cause.** The response to a challenge had at most 8 batches, one for each hop, because only 8 full ones fit in a datagram.

**Fix.** The limit is now the size of the datagram. A batch in a chain has two nonces, so about 35 hops fit.

**What remains.** A longer chain gets no bound. At about 100 ms a hop, its bound would exceed 3 s anyway.

**Test.** `TestLastSiteOfALongChainGetsABound`, with 32 sites.
