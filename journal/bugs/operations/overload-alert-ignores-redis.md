# `EpilogOverloaded` never fired for writers that use the Redis protocol

**Found by** an independent tester (a model).

**How it showed.** Their writes got `-ERR overloaded`, and the series that the alert sums stayed at 0.

**Cause.** Every error reply of that protocol was counted as `error_reply`.

**Fix.** Those refusals are counted as `overloaded`, as for HTTP.

**Test.** `TestRedisRefusalsCountAsOverloaded`.
