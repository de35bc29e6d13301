# A voter of the second release ignored the newer guard rules

**Found by** a model that read the documented limits against the promises.

**How it showed.** Once such a voter led, `--host-keys`, `--min-prefix-length` and `--protect` were listed but not enforced.

**Cause.** Records are JSON, and an older node ignores a new member.

**Fix.** Before it sets such a guard, a node polls the voters, and refuses if one announced packet version 2 in its last session. That was checked beside a real voter of ca4a3d0, before and after its upgrade.

**What remains.** A voter with which the node has never had a session is not counted. Counting it would forbid `--protect` in an upgraded cluster whenever a voter is down.

**Test.** `TestGuardRuleIsRefusedWhileAVoterWouldIgnoreIt`.
