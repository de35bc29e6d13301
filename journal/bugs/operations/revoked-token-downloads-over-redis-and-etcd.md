# A revoked token kept downloading a Redis or etcd response

Found by an independent tester (a model), in a review of [the fix for HTTP](revoked-token-keeps-downloading.md).

**How it showed.** A slow client received 15 to 75 MB of an `MGET` or a `Range` after its token's revocation.

**Cause.** Redis checked the token only between replies, and etcd only in streaming calls.

**Fix.** Redis checks it before each piece of a large reply. etcd closes the connection of any large response that is still in transfer at the next check.
A unary call does not get the token's error instead of its response, because it may have committed a write.

**Cost.** As for a watch, the other calls of that gRPC connection end too.

**Tests.** `TestLargeReplyEndsWithItsToken`, `TestRevocationEndsALargeRange`.
