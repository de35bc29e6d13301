# A follower kept the previous site of its only upstream

**Found by** an independent tester (a model).

**How it showed.** The token file of a follower was replaced by one of another site. A follower below it, with an administrator's token, served the previous site until its restart, and every check passed.

**Cause.** Only the start of a stream names the site, and the first upstream counted once in a run, since it may be a load balancer.

**Fix.** An upstream ends such streams when its site changes, and names itself in each. The node that has named the present site may name another.

**Cost.** One reconnection. Below an upstream of the previous release the follower keeps its site, and the waits of that site cover it.

**Test.** `TestAdministratorsFollowerMovesWithItsUpstream`.
