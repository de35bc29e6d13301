# Benchmark profiles with followers and large data

The benchmark knew only voters and replicas. The targets for sites, for 10,800 servers and for 30 GB had no command that measured them, and
`experiments/followers` had no TLS, no loss, no initial data and no check of the answers. [benchmarking.md](../docs/design/benchmarking.md#followers) describes the result.

## Decisions

| Question | Choice | Rejected, and why |
|---|---|---|
| What is a site on one machine? | One network namespace. Loopback is its LAN, so the interface's counters are exactly its WAN bytes, on real hosts too. | A namespace for each server. The emulator would carry 240 LAN streams in user space, and its delay would be most of a follower's lag. Not built. |
| How does a follower get a token, when hosts exchange no commands? | Its host runs `token create` through the upstream during the startup time. | Token records in the initial checkpoint. That skips the path that users take, and ties the benchmark to the system tables. Not built. |
| Which transactions count at a scoped follower? | Those that change a key of its scope | All of them, by its index. That would time progress messages, which no reader waits for. |
| How do 10,800 servers get ports? | Voters and replicas keep ports that are unique in the plan. Followers' are unique on their machine. The highest is 13,030. | Six for each server of the plan, which exceeds 65,535 |
| How are the indexes of a rollout or publication told from a write that was applied twice? | Gaps are permitted from an operation's start until 5 s after it, and counted. The samples and the final digests still apply there. | Predicting the count, which depends on how the leader splits the staging |
| How is the memory limit real? | A cgroup for each replica, after its files have left the page cache | The cgroup alone. Pages that the preload wrote stay charged to the preload, so the replica would read its store from memory that is not counted. |

The scope has one of the eight small rule sets, so that a partial transaction would show at a scoped follower. That raises its share of the written bytes from 2% to about 3%,
so the goal of a fortieth of a replica's WAN bytes is stricter here than its wording.

## Failures on the way

- The first rehearsal passed a flag that `rollout abort` lacks, so the rollout stayed active. The final digests of all nine replicas and followers were then wrong, and the run was void. That is the check of an abort working.
- A rehearsal on 127.0.0.1 to 127.0.0.3 failed, because an upstream listened on its own loopback address and its followers dialed the first.
- `churn` kills 18 of 900 replicas at random. About one plan in three would take both upstreams of some followers, which stay eligible, and fail by its own schedule. A random choice now spares the other upstream.

## Runs

[One site with the full data](reports/sites-one-site-full-data.txt) passed. Its remote followers' p99 was 217 to 377 ms in five windows, and 1.1 s in `upstream-kill`, where 13 commits took over 1 s.
Their own upstream was not the one killed. A stall of one TCP stream under 5% loss would look like that; the cause was not examined.

The whole profile ran once, at commit a2fc0088 on an AMD EPYC with 32 cores, and **failed**: the burst was 47% accepted (14,208 refused, and 1,670 unsent by a late generator). All 264 final digests
were right, and no commit was later than 3 s. The emulator delivered 199,000 of 2,962,000 packets over 5 ms late. Times are p99 in ms.

| Window | Publish to fleet | Last replica | Last remote follower | Follower behind its upstream | Machine busy; steal |
|---|---|---|---|---|---|
| `steady` | 689 | 638 | 649 | 110 | 63%; 1.2% |
| `upstream-kill` | 1,144 | 728 | 1,310 | 170 | 64%; 0.4% |
| `scoped-empty` | Not kept | Not kept | 1,337 | Not kept | Not kept |
| `burst` | 1,857 | 1,821 | 1,766 | 624 | 87%; 0.2% |
| `emptying` | 264 | Not kept | 329 | Not kept | Not kept |
| `cold-start` | 993 | 731 | 660 | 46 | 73%; 0.2% |

The steady median was 161 ms, so the tail comes from stalls. The guess is that 216 full followers do their periodic store work at the same moment, since all apply the same log, and then take every core.
Real servers would not share those. That was not tested. In the emptied site, the replicas served after 11 s and the 36 full followers after 26 s.

`dense` and `large-data` first ran only in small forms, with 23 and 6 nodes; [the full `large-data`](cold-start.md) came later. The machine of that `large-data` run offered no cgroup, so it exercised only the report's `NOT ENFORCED`.
