# A voter of the second release ignored the newer guard rules

**Found by** a model that read the documented limits against the promises.

**How it showed.** Once such a voter led, `--host-keys`, `--min-prefix-length` and `--protect` were listed but not enforced.

**Cause.** Records are JSON, and an older node ignores a new member.

**Fix.** Before it sets such a guard, a node polls the voters, and refuses if one announced packet version 2 in its last session. That was checked beside a real voter of ca4a3d0, before and after its upgrade.

At first, a voter with which the node had never had a session was not counted. It now [counts as old unless the log records its upgrade](../consensus/member-change-beside-second-release.md).

**Test.** `TestGuardRuleIsRefusedWhileAVoterWouldIgnoreIt`.
