# A stolen voter key keeps some power

**Found by** a model that read the code. **No design avoids it** without a change of the node's bundle.

**A node that is empty or behind.** Its inputs are its bundle, its disk and what its peers send. The revocation is in none of the first two, and the thief decides what it sends.
So the node cannot tell this run from one before the revocation, in which the same voter's blocks are the cluster's and must be accepted. Asking a majority of the voters first fails for a site that reaches only other sites, which is promised to catch up, and for a bundle whose voters have all been replaced.

**Receipts.** The key of a voter whose addition was lost may sign receipts for the lost indexes. No surviving record tells a real one from a forged one, and refusing both would leave a leaked token valid. A receipt can only take rights away.

Replacing the authority changes the bundle, and ends both.

**Test.** `TestEmptyNodeRefusesARevokedKey`, which is expected to fail.
