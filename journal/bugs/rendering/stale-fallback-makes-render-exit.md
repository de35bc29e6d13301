# A stale fallback made `render` exit when its own node restarted

**Found by** an independent tester (a model).

**How it showed.** The fallback was cut off before the token's creation. `render` exited with code 5 during the restart, and the proxy got no further block.

**Cause.** Any endpoint's refusal of the token was final.

**Fix.** A registered `render` exits only if its first endpoint refuses the token too.

**Cost.** With a revoked token it keeps running while that endpoint is down.

**Tests.** `TestRenderOutlastsARefusalOfItsTokenByAFallback`.
