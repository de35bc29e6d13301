# A restored voter with an unreadable store founded an empty cluster

Found by an independent tester (a model).

A voter's manifest was unreadable at its first start after `restore`. It led an empty store in the first history, and acknowledged index 2 a second time.

**Cause.** The permission to found named the Raft directory, but not the state to found with.

**Fix.** The witness also names the store's position, with its hash. At any other position the voter founds nothing, counts toward no majority of founders, and says why.
It keeps the permission, so a restart with a readable store is enough.

**Test.** `TestRestoredVoterFoundsOnlyThePlannedHistory`.
