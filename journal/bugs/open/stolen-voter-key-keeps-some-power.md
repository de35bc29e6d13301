# A stolen voter key keeps some power

**Found by** a model that read the code. An independent tester (a model) has refuted the claim that no design avoids it.

**A node that is empty or behind.** Its inputs are its bundle, its disk and what its peers send. The revocation is in none of the first two, and the thief decides what it sends.
So the node cannot tell this run from one before the revocation, in which the same voter's blocks are the cluster's and must be accepted. Asking a majority of the voters first fails for a site that reaches only other sites, which is promised to catch up, and for a bundle whose voters have all been replaced.
That holds only while one voter's signature suffices.

**Receipts.** The key of a voter whose addition was lost may sign receipts for the lost indexes. No surviving record tells a real one from a forged one, and refusing both would leave a leaked token valid. A receipt is meant only to take rights away, but one [has granted a prefix](../restores/repeated-scope-grants-prefix.md).

**To try.** A majority of the voters co-signs each checkpoint and each change of the members, in a chain that starts at `genesis.json`. Sites can relay that chain, and one key forges none of it.
It changes the stored format and the protocol. A single voter, a vouch and a restore have no such majority, and stay exceptions.

Replacing the authority changes the bundle, and ends both powers.

**Test.** `TestEmptyNodeRefusesARevokedKey`, which is expected to fail.
