# During an upgrade, token changes failed at a site that reached the old leader through an upgraded voter

**Found by** an independent tester (a model). No release has it.

**How it showed.** The link between a site and the leader was down, and only the leader was not yet upgraded. `token create`, `rotate` and `revoke` at that site exited with code 2, and applied nothing.

**Cause.** The relay replaced the leader's refusal with `ErrLeaderOutdated`. The site did not recognize that error after its transfer, so it did not fall back to the older request.

**Fix.** The calling side recognizes both forms of the refusal.

**Test.** `TestRelayedRefusalOfAnOutdatedLeaderIsRecognized` failed without the fix.
