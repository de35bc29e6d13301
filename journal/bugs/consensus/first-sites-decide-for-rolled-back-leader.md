# The first sites to return decided for a rolled-back leader

**Found by** an independent tester (a model), in the review of [the previous fix](foreign-block-stops-healthy-nodes.md).

**How it showed.** A rolled-back voter first reached two sites as old as itself. Four sites with later writes returned one by one, and each was declared diverged, while the voter kept acknowledging writes.
If they were 3,000 blocks ahead, 40c47cac did not stop either.

**Cause.** The leader counted its neighbors only while it held a foreign block. It dropped the first one, and never got another: a node pulls a distant head only when its own log stands still.

**Fix.** The leader remembers each replica that claims a later head. Once those are more than half of the roster, it discounts no block, and pulls one of theirs. The signed block then stops it, as before.
Half of the neighbors would not do: a leader that a partition leaves beside one long-diverged site would stop for good.

**Cost.** The leader acknowledges writes until that half has been in contact. A site whose log the leader's has passed does not count, as in 40c47cac.

**Test.** `TestLeaderCountsTheReplicasThatAreAheadAfterItHasDroppedTheirBlock`. Its first version published no blocks, so the idle leader pulled the head by the older rule.
