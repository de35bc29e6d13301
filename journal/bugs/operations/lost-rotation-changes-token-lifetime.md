# After a lost rotation, the next one gave a permanent token an expiry

**Found by** an independent tester (a model).

**How it showed.** A restore lost a rotation, and the leader repeated the end of the previous secret. The operator rotated again, and the new secret expired 20 s later.

**Cause.** A token's lifetime was the time from its creation to its expiry. The repeated grace period set the expiry of the token's only record.

**Fix.** That record now keeps its lifetime in a field of its own, which earlier releases ignore.

**Test.** `TestRepeatedGracePeriodKeepsTheLifetimeOfAToken`.
