# Batches on a versioned prefix took the reserved rate of a rule set

**Found by** an independent tester (a model). Beside a site without spare CPU and the rated load in versioned batches of 65 or more, a rule set of 7 MB took 8 s instead of 4.

**Cause.** Such batches are staged. Every fragment was charged to both the reserve and the floor, whichever had admitted it, and a block had one fragment.

**Fix.** The floor pays only for fragments that it admits. Beside a long transaction, a short one has its own fragment in the block, which the reserve does not pay for. The format always allowed several fragments.
On real processes with batches of 150, the rule set took 3.4 s instead of 11.7, and the median batch 0.04 s instead of 0.24, in one run each.

**What failed.** The second fragment first went only to long transactions. In the model, a rule set of 2 MB beside batches and an import then took 4.2 s instead of 1.6. With turns among all others it takes 1.2 s.

**Cost.** A site with a quarter to spare lags up to 1.6 s beside batches and a rule set in the model, instead of 0.5 s. On a fleet with room, that rule set can take 3.2 s instead of 2.5, since batches no longer wait for it.

**Test.** `TestRuleSetKeepsItsReserveBesideStagedVersionedWrites` failed in its four cases.
