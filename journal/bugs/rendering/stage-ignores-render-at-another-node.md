# A stage ignored a `render` that reported to another node

**Found by** an independent tester (a model).

**How it showed.** A canary's `render` had a token with `--site`, and read from a voter, as the manual advises. Its check rejected the new version, the stage passed, and the version shipped everywhere.

**Cause.** The registration did not keep the site, and a wait asked only the nodes that it had selected.

**Fix.** The registration, its copies and the node's report keep the token's site. The voters' directory names the hosts of such renderers as it does those of followers, and the wait polls them. Refusing the report would have broken the documented recipe. **Not covered:** a `render` that reports to a follower of another site than its token's.

**Cost.** A wait with a prefix that omits some node first asks a majority of the voters. Without that majority, it fails for the sites that a token names.

**Tests.** `TestWaitForASiteCoversItsRenderAtAnotherNode`.
