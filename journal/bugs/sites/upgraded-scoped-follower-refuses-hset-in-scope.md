# A scoped follower refused a permitted HSET

**Found by** an independent tester (a model).

**How it showed.** With a token for `tenants/acme`, `HSET tenants acme 1` failed with `NOPERM` at a directory from 40c47cac. The earlier fix for writes outside the scope had caused that. Outside the scope it needed no upgrade.

**Cause.** The follower took "the leader decides" for a right to declare the type of `tenants/`, and the leader refused the whole write for that record.

**Fix.** It declares a type only with a known right. If its copy of the token does not settle that, it fetches the token's rights from the upstream, and keeps them. A retry without the record was rejected: it would divide each pipeline down to single commands, and drop the permitted types of a `MULTI` block.

**Cost.** One round trip for each such token. Below an upstream of 40c47cac it is one for each commit, and the type is not declared.

**Test.** `TestScopedFollowerWritesMembersOutsideItsScopeAsAReplicaDoes`.
