# `SADD` of a member that a rollout drops did nothing

Found by an independent tester (a model).

**How it showed.** At a canary, `SISMEMBER` answered 0 before and after a successful `SADD`. The finish then removed the member everywhere.

**Cause.** `SADD` found the member in the base, and sent no operation. Only a write unstages a key.

**Fix.** If the node's state has a rollout that drops the member, `SADD` puts the base's value again, without an expiry, at any site. Its count still describes the base.
`SET NX` and `HSETNX` are unchanged: their reply says that nothing was written, and a put would replace a value that other sites see.

**Cost.** A lookup for each member while an overlay exists. Such a `SADD` needs a readable local state.

**Test.** `TestSetAddKeepsAMemberThatARolloutDrops`.
