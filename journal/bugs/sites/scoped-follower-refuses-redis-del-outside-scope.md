# A scoped follower passed on only some writes outside its scope

**Found by** an independent tester (a model).

**How it showed.** Over Redis, `SET` committed, `DEL` and `EXPIRE` got `not_stored`, and `HSET` committed but answered `outcome_unknown`. The differential test then found that etcd's `DeleteRange` was refused too.

**Cause.** Those commands read the local state, for their conditions or for their count.

**Fix.** Outside the scope they read from the upstream, with the client's token, in one call for up to 256 KiB of keys.

**Cost.** One or two more round trips to the upstream for such a command. An upstream of 40c47cac does not have the call, so the earlier answers remain there. An etcd request that returns stored keys, or a `Txn` that deletes, still gets `not_stored` before any effect.

**Test.** `TestFollowersAnswerEveryRedisWriteAsAReplicaDoes`, `TestFollowersAnswerEveryReadAsAReplicaOfTheirSiteDoes`.
