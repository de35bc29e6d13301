# `CheckRuleSet` returned a stale endpoint's refusal

**Found by** an independent tester (a model).

**How it showed.** It reported a lifted freeze from a partitioned endpoint, although a current one was listed.

**Cause.** The client checked the staleness only of responses with a status up to 404. `guard_failed` has 422.

**Fix.** It checks that of every answer from the node's state.

**Test.** `TestStaleEndpointsGuardRefusalFailsOver`.
