# The dashboard showed an abort, or a hidden write, as complete

Found by an independent tester (a model).

| How it showed | Cause | Fix |
|---|---|---|
| No warning while a follower served the aborted version | The page compared the replica's index itself | It calls `GET /v1/fleet/wait`, as `--wait` does, so followers and renderers count. It shows the `evidence` of an active rollout. |
| The warning vanished with maintenance | The page skipped such nodes | It names them in a second wait, which makes them count |
| The warning vanished with the next rollout, or after an hour | The list had one ended rollout for each prefix | `ended_within` adds the earlier ones. An abort stays while a node may serve it. |
| A fast browser clock hid ended rollouts | It was compared with the cluster's wall time | `end.age_ms`, by the cluster's elapsed time |
| A write that an override hid was "confirmed" everywhere | The history did not know overrides | An entry has `overridden`, and the key's panel uses `GET /v1/explain` |
| A promotion showed under its starter | A stage had no author, and stood below the start's name and message. The list of changes was right, also at 40c47cac. | A stage takes both from the audit |

**Cost.** A visible tab polls the sites of an unconfirmed step once more for each refresh, and asks only the remaining ones after the first. In a fleet with followers it also waits for the newest change on the page, which can double its polls.
A history under a prefix with overrides reads each transaction of over five keys twice.

**Limits.** The leader keeps the last 100 ended records, and the last rollout of each prefix, so an earlier abort can leave the list. A change that has left the log is compared by its first keys only.

**Tests.** `TestDashboard/evidence`, `TestHistoryNamesTheOverridesThatHideAChange`.
