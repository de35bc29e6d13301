# At a cut-off site, a Go client's short reads failed although the replica answered

**Found by** an independent tester (a model).

**How it showed.** A client listed its local replica and a remote voter, and read every 8 s with a timeout of 1 s. While the site was cut off, every read failed. With only the replica listed, none did.

**Cause.** A stale answer starts a probe of the other endpoints, which takes 2 s if one is silent. The read waited for it past its deadline, and the result had expired by the next read.

**Fix.** A call waits for the probe for at most three quarters of the time to its deadline, and then uses the answer that it has, with the usual warning.

**Cost.** A current endpoint that answers the probe later than that is not used by this call. A context without a deadline still waits for the whole probe.

That fix first [kept later calls at the stale site too](go-client-stays-at-stale-site.md).

**Option that lost.** Reusing an old probe at any age would give a periodic reader a stale answer beside a current endpoint.

**Test.** `TestReadWithADeadlineAcceptsAStaleAnswerBesideASilentEndpoint`.
