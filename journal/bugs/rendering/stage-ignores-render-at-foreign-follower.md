# A stage ignored a `render` at a follower of another site

**Found by** an independent tester (a model).

**How it showed.** The `render` had a token with the canary's `--site`. Its check rejected a version, and the stage passed.

**Cause.** The follower accepted the registration, but a wait finds the renderers of other sites only at voters and replicas.

**Fix.** A follower refuses it, so `render` exits at its first start. That broke a layout of 40c47cac, so [the wait now finds it](../sites/upgraded-follower-refuses-render-with-site-token.md) instead.

**Cost.** Such a `render` needs another first endpoint.

**Tests.** `TestWaitForASiteCoversItsRenderAtAFollowerOfAnotherSite`.
