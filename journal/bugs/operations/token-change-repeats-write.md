# The Go client applied a write twice after its token changed

**Found by** an independent tester (a model).

**How it showed.** A `Put` lost its response, and `GetToken` then returned a token of another name. The retry committed again, and undid a later write.

**Cause.** The client called `GetToken` for each attempt, and the leader keeps request IDs for each token name.

**Fix.** Once a write may have committed, its retries keep that attempt's token.

**Test.** `TestWriteThatMayHaveCommittedKeepsItsToken`.

**Cost.** If the old secret is revoked between two attempts, the call returns `OutcomeUnknown`, even where the new one has the same name. The client cannot see a secret's name.
