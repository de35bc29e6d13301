# Waiting reads held the memory of all readers, even after their token was revoked

Found by an independent tester (a model).

48 reads of 4 MiB waited an hour for an index. Other tokens' requests of 100 KB were refused in all protocols.

**Cause.** The body was read, and reserved, before the wait. Nothing checked the token until the wait ended.

**Fix.** A read with a body over 64 KiB waits first. A read with a `timeout` ends within a second of its token, and so do slow uploads and streamed pages at their next piece.
[Each token has its own share](slow-uploads-fill-budget.md) too.

**Test.** `TestWaitingReadHoldsNoLargeBodyAndEndsWithItsToken`.

**Cost.** A timer for each request with a `timeout`. A client that leaves during the wait before its body is noticed only when the wait ends.
