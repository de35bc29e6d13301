# An upgraded scoped follower refuses a write outside its scope

**Found by** an independent tester (a model). **Not fixed yet.**

40c47cac has it too. CHANGELOG.md tells the operator to rotate the token, which stands in for a fix.

**Steps.** A scoped follower of 40c47cac has a token that reads its scope and writes only elsewhere. Upgrade all nodes. The put exits with 5, "token is read-only". With an empty directory it commits.

**Cause.** The stored copy of the token lacks `writes_outside_scope`, and nothing sends it again.

**Untried fix.** Take one scoped snapshot when the filter's version changes, or ask the upstream, under `tokenLookups`, before refusing.

**Test.** The reproducer `upgraded-scoped-follower-refuses-write-outside-scope`, which is expected to fail.
