# A damaged node waited 10 s for chunks that no peer had

`random-power-loss` [failed once in CI](../../release-3-second-fault-check.md#a-failure-after-the-check), and only the scenario was changed.

**Cause.** A damaged store writes no checkpoints, so its peers move on and drop its chunks. It asked for a snapshot only after 10 s without progress, even if peers had answered that they lacked a chunk. `verify` failed at once on such a node.

**Fix.** After such an answer the store waits 1 s. A node that meets damage while it computes a digest waits for its repair, and tries again. If the repair was a snapshot beyond the compared index, `verify` starts once more at a newer one. The scenario is back in its earlier form.

**Tests.** `TestRefusedRepairSoonNeedsSnapshot`, `TestVerifyWaitsForTheRepairOfDamagedChunks`, `random-power-loss`.

**Cost.** `verify` can take 30 s longer beside a node that cannot repair itself.
