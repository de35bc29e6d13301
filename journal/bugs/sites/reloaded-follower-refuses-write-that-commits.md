# A reloading follower answered "not applied" to a write that committed

**Found by** an independent tester (a model).

**How it showed.** A write at a follower took over 0.5 s, and the follower got SIGHUP. HTTP answered `not_ready` and etcd `Unavailable`, and the key was committed. Followers below it gave the same answer.

**Cause.** The handover cancels each request with a cause that has an error code. Go's HTTP transport returns that cause. The router takes any error with a code for the upstream's verdict, so it did not mark the write as unsettled.

**Fix.** Once a request has a connection, `exchangeHTTP` removes the code from each error of the transport and of the response's body. Only a decoded frame or refusal has a code. That covers every cause of a cancellation, such as the end of the client's token.

**Cost.** None.

**Test.** `TestCanceledCallDoesNotPassForARefusal` cancels a call before the header and within the body. Both cases fail without the fix.
