# One forbidden renewal ended a client's healthy leases

**Found by** an independent tester (a model).

**How it showed.** etcd's Go client kept 200 leases alive, and one that its token may not renew. It gave up about half of the 200.

**Cause.** The refusal ended the stream, with the answers behind it, and the client repeated that renewal on each new stream.

**Fix.** On a gRPC stream with other requests, that lease gets a TTL of 0, so the client drops only it. A single renewal still gets the refusal.

**Cost.** On a shared stream the client does not learn the reason.

**Test.** `TestForbiddenRenewalDoesNotEndTheStreamOfOtherLeases`.

**Wrong guesses and rejected options.** My first version counted the end of the requests as another request. The access table found that.
