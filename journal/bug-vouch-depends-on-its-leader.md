# A vouch depends on its leader until another node has the state (open)

**Found by** an independent tester (a model).

**How it shows.** The leader is killed as soon as the new history has started. Four running voters commit nothing, also after a vouch for all of them, until it returns. No loss was seen.

**Cause.** The first block commits while only the leader has its checkpoint. A further branch needs a store of the newest history.

**Why it is open.** There was no time for an attempt.

**Test,** expected to fail: `TestVouchAfterTheOnlyHolderOfABranchHasCrashed`.
