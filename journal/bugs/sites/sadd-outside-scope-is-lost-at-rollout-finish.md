# A scoped follower acknowledged a SADD that a rollout's finish deleted

**Found by** an independent tester (a model).

**How it showed.** `SADD` of a member that a rollout drops, outside the scope, answered 0 and wrote nothing. `SET` with `NX` or `XX` on the name of a set also answered differently from a replica.

**Cause.** The plan asked the local state for rollouts and collection types, and that has none outside the scope. By reading, the count of a single deletion had the same flaw.

**Fix.** Such a command stays unresolved until the upstream's read has supplied both. It is then planned as at a replica. A single deletion takes its count from the upstream too.

**Cost.** One more round trip to the upstream for each such command. Below an upstream of 40c47cac, `SADD` outside the scope fails with `not_stored`, also for a token whose `SADD` that release passed on. `NX`, `XX` and a single deletion work there as in that release.

**Test.** `TestScopedFollowerWritesMembersOutsideItsScopeAsAReplicaDoes`, and new rows of `TestFollowersAnswerEveryRedisWriteAsAReplicaDoes`.
