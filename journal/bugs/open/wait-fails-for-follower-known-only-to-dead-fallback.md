# A follower that has moved stays registered at a dead fallback

**Found by** an independent tester (a model). **Not fixed yet.** It fails safe, and 40c47cac has it too.

**Steps.** A follower with an administrator's token lists replica-1 and replica-2. Kill replica-2, and give the follower a join token of a third site. `override put --only site=replica-1 --wait` exits with 9. It passes while replica-2 is up. The case of a follower that has stopped is [fixed](../sites/stopped-follower-returns-after-rolling-restart.md).

**Cause.** The census takes guests from the voters' copy of the dead host's registry. After a move, the live entry of that instance is not among those merged.

**Untried fix.** Let a later entry of the same instance, under any site, cancel a copied one.

**Test.** The reproducer `wait-fails-for-follower-known-only-to-dead-fallback`, which is expected to fail.
