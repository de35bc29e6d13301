# Replacing the last old voter caused 30 elections

**Found by** an independent tester (a model).

**How it showed.** During the upgrade from 2d8a7d4, `member replace` and `member remove` of the last old voter failed with `no_quorum`.

**Cause.** That voter hands over in order to be removed, and its upgraded successor must hand back.

**Fix.** An upgraded node refuses the request before it reaches the leader, and names the remedy: upgrade or stop that voter. The successor cannot decide instead, because the old leader does not say why it hands over. A request that is sent to the old voter itself runs only old code, and fails as before.

**Test.** `TestOnlyTheLastRunningOldVoterCannotBeRemoved` covers the decision. The reproducer, with both releases, passed.
