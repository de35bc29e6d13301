# A replaced voter rejoined with its revoked key

**Found by** an independent tester (a model).

**How it showed.** After `member replace` of a running voter under its own name, the old process was admitted as its replacement and promoted. Peers dropped it seconds later.
Further replacements counted it meanwhile, so three in a row stopped all writes.

**Cause.** A session ends only after the roster's reload and the transport's next check. Until then the leader admitted a request to join by its name alone.

**Fix.** Each request to join is checked against the revocations in the store itself, and the leader changes the members only once its store has the revocation.
Other messages still pass until the session ends, so a voter that has just loaded a renewed certificate loses none.

**Test.** `TestReplacedVoterDoesNotRejoinWithItsRevokedKey`.
