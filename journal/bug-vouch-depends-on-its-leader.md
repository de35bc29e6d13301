# A vouch depends on its leader until another node has the state (open)

**Found by** an independent tester (a model).

**How it shows.** The leader is killed as soon as the new history has started. Four running voters commit nothing until it returns. A vouch for all of them did not help either. No loss was seen.

**Cause.** The first block commits while only the leader has its checkpoint. A further branch needed a store of the newest history.

**Fixed part.** After a further vouch, a voter whose log ends with the branch may lead with its earlier store. It polls every peer as usual, so it takes the branch's state if any node has it.
A branch whose history is not higher, as with a slow clock, is refused.

**Cost.** That vouch takes 30 s longer. It loses the blocks that only Raft logs held before the first one. It cannot fetch the earlier history from a site, so it waits for a site that is ahead, and names it.

**Why the rest is open.** Continuing without an operator would lose those blocks. The checkpoint would have to reach a majority before its block commits, but catch-up transfers only committed state. That was not built.

**Tests.** `TestVouchAfterTheOnlyHolderOfABranchHasCrashed` was an expected failure. `TestBranchOfNoHigherHistoryIsRefused` covers the clock.
Expected to fail: `TestWritesContinueAfterTheOnlyHolderOfABranchHasCrashed`.
