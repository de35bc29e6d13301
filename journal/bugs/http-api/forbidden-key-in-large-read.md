# A forbidden key late in a large read broke the connection

Found by an independent tester (a model).

The response had started with status 200 when the read reached a key that the token may not read.

**Cause.** Rights were checked at each lookup, while the page was streamed.

**Fix.** All keys are checked first.

**Test.** `TestForbiddenKeyPrecedesALargeResponse`.

**Cost.** Each key's right is checked twice. That check is now a binary search of the token's prefixes.
