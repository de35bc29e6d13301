# The digest of `verify` omits lease IDs (open)

**Found by** a developer (a model). No way to reach a state that differs only in a lease is known.

**Cause.** Nodes of 40c47cac must compute the same digest during an upgrade, and theirs has no lease IDs.

**Designs that were worked out, and not built.**

- A second digest, which a flag in an unused field of the request asks for. It must also pass through the digests of scopes and the followers' reports, so it changes three messages.
- One digest that includes the IDs if the flag is set, and that may equal either of a voter's two. The followers could then be asked only after the voters have answered, which doubles the time of `verify`.
- Hashing the ID only of a key that its lease's index lacks. That changes no message and would pass the test, but it misses a key that has lost its lease, and scoped followers have no index.

The first is the one to build, with the next change of the fleet's protocol.

**Test.** `TestDigestsDifferForAnotherLease` is expected to fail.
