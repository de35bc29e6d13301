# One token's flood made another token's batches time out

**Found by** an independent tester (a model).

**How it showed.** While one site's link limited the log, a token that wrote 440 kB every 2 s waited up to 8 s beside another's flood. The same changes in small transactions took 0.1 s.

**Cause.** A batch was staged from what the small writes of all tokens leave of the guaranteed rate, or from the window. The flood kept the first in debt, and the second overfull.

**Fix.** Beside another token's flood, batches get the tenth of the guaranteed rate and the fifth of its burst that a flood leaves to other tokens. They are charged to the rate of all writes, so the flood yields.
A flood of random values also [no longer overfills the window](incompressible-flood-abandons-site.md), which alone fixed that case in the model.

**Cost.** Such a batch competes with a third token's small writes for that tenth, as its changes would in small transactions.

**Test.** `TestFloodDoesNotDelayTheBatchesOfAnotherToken` failed with a flood of ordinary values.
