# `POST /v1/members` accepted and ignored `request_id` in its body

**Found by** an independent tester (a model). No release had the bug.

**How it showed.** A body with `request_id` was accepted, and the ID had no effect. The third release answers 400.

**Cause.** [An earlier fix](../admission/delayed-administrative-request.md) added `request_id` and `change_digest` to the message between nodes, whose type is also that of the HTTP body.

**Fix.** Only the forwarded message has these members. Its encoding is the same.

**Tests.** `TestInvalidRequestsApplyNothing` failed without the fix.
