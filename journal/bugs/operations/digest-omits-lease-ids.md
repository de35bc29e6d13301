# The digest of `verify` omitted lease IDs

**Found by** a developer (a model). No way to reach a state that differs only in a lease is known.

**Cause.** Nodes of 40c47cac must compute the same digest during an upgrade, and theirs has no lease IDs.

**Fix.** A flag in an unused field of the request asks for a second hash, of the leased keys and their IDs. It follows the first in the same string, so it passes through every report of a follower unchanged. An old node ignores the flag, and two digests are compared as far as both reach.

**Considered.** One digest that may equal either of a voter's two would double the time of `verify`. Hashing only the IDs that a lease's index lacks misses a key that has lost its lease.

**Tests.** `TestDigestsDifferForAnotherLease`, which now runs a whole verification, and `TestDigestWithoutLeasesIsComparedByItsState`.
