# An upgraded follower refused a renderer with another site's token

**Found by** an independent tester (a model).

**How it showed.** A `render` of a new file exited with 2 at a follower that had accepted it under 40c47cac.

**Cause.** Waits did not find such a renderer, and [an earlier fix](../rendering/stage-ignores-render-at-foreign-follower.md) refused it instead.

**Fix.** The refusal is gone. The voters' copies name the site of each renderer at a follower, and a wait for that site asks the hosts of those followers.

**Cost.** Such a wait polls those hosts too.

**Test.** `TestWaitForASiteCoversItsRenderAtAFollowerOfAnotherSite`.
