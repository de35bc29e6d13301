# While DNS failed, the fleet's checks reported healthy voters as unreachable

**Found by** an independent tester (a model).

**How it showed.** The voters had host names, and the DNS server answered SERVFAIL. Within 5 s, `status --stale`, `wait`, `apply --wait` and `verify` exited with code 9, although every node was current and accepted writes.

**Cause.** Raft and writes kept the last address of a name after a failed lookup, but `ResolveAddress`, which polls use, returned the error.

**Fix.** It returns the last address too. Once a lookup has failed it does not wait for another, since a silent server would use up each poll's timeout. The background lookups replace the address.

**Cost.** If a name changes during the outage, polls follow at the next background retry, at most a minute later.

**Test.** `TestResolveAddressReusesAResultUpToMaxAge`, which used to expect the error.
