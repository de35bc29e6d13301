# `SET NX` answered that a key exists which a rollout drops

**Found by** an independent tester (a model).

**How it showed.** At the canary, `EXISTS` gave 0, and `SET NX` null.

**Cause.** Conditions are decided on the base.

**Fix.** If the caller's site lacks the key for that reason, the command fails and says why.

**Cost.** A lookup in the local overlays for each `NX`.

**Test.** `TestSetIfAbsentFailsWhereARolloutDropsItsKey`.

**Wrong guesses and rejected options.** Writing the value would replace that of the other sites, which `NX` promises not to do, and an abort would not bring it back.
