# Black-box fault testing

## Problem

The promises must hold on real processes, and tests written beside the server share its blind spots. So the checker was
written from the design and the manuals, by a model that had not read the server's code. It read that code only after the
checker was committed, to seed bugs, to find causes, and to learn the Redis and etcd listeners' error formats.

## Design

| Question | Options | Choice |
|---|---|---|
| How to check | Porcupine over everything; replay by index | Both. Stale reads, scans and watches are not linearizable operations, and multi-key transactions prevent partitioning by key. Replay checks them exactly, but trusts that indexes mean something. Porcupine, by key and on values only, does not. |
| Where the log comes from | A watch; retrying until every write is settled; marker keys | Markers, plus the other evidence. A watch is itself under test and has gaps at snapshots. A retry hides whether the refused attempt was applied. |
| When freshness applies | Inferred from status; declared by the runner | Declared. A node must not be able to excuse itself. |
| Power loss | SIGKILL; a file-system shutdown | ext4's shutdown without a journal flush, on a loop device for each node. SIGKILL keeps the page cache. The first run proved the mechanism by losing the runner's own unsynced `epilog.yaml`. |
| Clock jumps | libfaketime; time namespaces; an overlay of package `time` | The overlay. The others do not affect Go's wall clock. The runner confirms each jump in the `Date` header. |

## Bugs found

**A retry committed twice after a restart with wrong clocks.** A running leader resists clock jumps, but one that starts
without a live log takes its wall clock. At +1 h, every request record expired at once. This was suspected while reading
the sequencer's clock, and `restart-clock-jump` then showed one request at indexes 375 and 1323. Limiting the step of block
time was rejected: after a real outage, keys would expire late. The log cannot tell the two cases apart, so after any step
over a minute the store now expires no request record for one retention period. Retention went from 10 to 12 minutes,
because block time may also run 10% fast. Test: `TestRequestIDsSurviveJumpOfBlockTime`. Keys with a `ttl` still follow
block time, so such a restart expires them early.

**Writes stopped for up to 7.3 s with a leader and three healthy voters.** `pause-two-voters` passed, but its events showed
the wait. Until a follower acknowledges an append, Raft repeats it for every heartbeat response. A voter paused during an
election answers all queued heartbeats, each sent twice, and the reliable transport delivered every copy. In the unit test,
a backlog of 11,906 bytes cost 4,361,418. A large append is now repeated at most once a second: 31,972 bytes. Run side by
side on three seeds, the longest write gap went from 4.22, 4.34 and 4.04 s to 2.36, 2.37 and 2.37 s. The rest matches the
election timeout plus the 2 s that a recently paused voter adds to it. Test:
`TestVoterPausedDuringElectionReceivesBacklogOnce`. Each run now prints its longest wait.

## Seeded bugs

Each was put into a scratch copy of the server and run against one scenario, chosen beforehand. All 16 were caught.

| Bug | Scenario | Caught by |
|---|---|---|
| The WAL never syncs | `power-loss` | Writes never resumed after the power loss of all voters; `convergence`. Not `durability`, since no final state could be read. |
| Acknowledging before the commit | `isolate-leader` | `durability`, `single-order`, `linearizability` and four more |
| Gossiping before the commit | `leader-with-replicas` | `single-order`, `read-at-index`, `convergence` and four more |
| Skipping a block's writes at the splice | `snapshot` | `read-at-index`, `durability`, `convergence` and three more; `epilog verify` |
| A watch skips the gap at a snapshot | `snapshot` | `watches` only |
| Ignoring `min_index` | `kill-leader` | `min-index` only |
| Linearizable reads are local | `kill-leader` | `linearizability`, `real-time-order` |
| Staleness understated by 20% | `isolate-leader` | `staleness` only |
| Ignoring request IDs | `kill-leader` | `exactly-once`, `refusal`, `linearizability` |
| Ignoring conditions | `kill-leader` | `conditions`, `linearizability` |
| Staged fragments are visible | `kill-leader` | `atomicity`, `read-at-index` and two more |
| An unknown outcome reported as `no_quorum` | `pause-three-voters` | `refusal` only, 6 times |
| Trusting a rolled-back disk | `two-rolled-back-voters` | The scenario's expectation, `durability` and nine more |
| Ready before catching up | `island-restart` | The scenario's expectation |
| No checksum of chunk values | `corrupt-chunk` | `read-at-index` and `atomicity`, on a single read, so another seed could miss it |
| No admission control | `overload` | Memory grew by 431 MiB; 7,137 unknown outcomes; `freshness` |

The two snapshot bugs violated no check at first: the scenario had not forced a snapshot, which its own assertion reported.

## Failures that were the test's

| Failure | Cause | Replacement |
|---|---|---|
| `freshness` without any fault | Reads of a past index were held to it. | They are exempt, and must return exactly that index. |
| `snapshot` saw no snapshot | Raft's log and gossip's memory outlast a 2 s retention. | It writes 64 MB and waits longer during the pause. |
| `island` timed out after 5 minutes | Two isolated nodes had not declared all 22 others dead. memberlist slows a node whose probes fail, by up to eight times. | Seven others and 8 minutes, with the same condition. Two runs took 321 and 391 s. |
| `overload` exceeded 200 MiB, with 262 | Voters had gained a fixed 256 MiB of heap headroom. Growth was 79 and 100 MiB in two runs before that. | The same limit, with `GOGC=100`, which turns the headroom off. |
| Two independent runs got `EIO` on a freshly mounted disk in the same second | Probably another process had copied the mount namespace, which keeps a shut-down file system alive. | The runner mounts again until the disk is readable. |

Writers first chose nodes uniformly. All 16 soon waited at the faulty ones, so the load stopped when it mattered most. They
now start at the node with the fewest writers. Retries still choose uniformly, so the "longest write gap" of the random
scenarios overstates unavailability.

## Failures on a starved host

The 32-core machine ran other work, at load averages of 40 to 140. No safety check failed in these runs.

- `island` with 24 nodes broke `freshness` in its first minute. Timers in the runner were up to 1,003 ms late, and local
  point reads took 100 to 300 ms.
- `overload` lost its leader repeatedly, with timers up to 940 ms late and a median local read of up to 888 ms. The network
  emulator lives in the runner, so it stalled too. A second run, with 153 ms, left 31 of 15,570 writes unknown at their 1 s
  timeout. Later runs had none, and their slowest commits took 256 and 595 ms. Forwarded writes cross the network before the
  leader refuses them, so clear refusals need the CPU and bandwidth to carry the whole offered load.

One CI run failed `leader-with-replicas` in 40 s, where a pass takes 18. Its log was cut before the violated check, so the cause is not known.
The two scenarios beside it saw timers 885 and 665 ms late and syncs of 655 ms, just after the mutation tests' builds; those that followed saw under 50 ms.
Eight more runs passed, as did four with every process paused for 0.9 s of each 2.4, or 0.4 s of each 0.7. On a single core it broke `availability`, with 89% of the
packets late. CI now runs two scenarios at once instead of three, after a `sync` and before the mutations, and prints each failure's causes first and again at the end.
No scenario changed.

## Result

After both fixes, all 38 scenarios passed on one build, as did ten further runs of the random ones. One wait for a commit
took 7.1 s, while one voter, probably the leader, lost 40% of its packets and delayed them by up to 500 ms. Nothing replaces
a leader whose links are only degraded.

## Followers

| Question | Options | Choice |
|---|---|---|
| What a scoped follower is asked | Only its own keys; the same queries as every node | The same queries. The runner declares each scope and its period, so "not found" outside it fails even for an absent key. |
| When freshness applies | While the upstream in use is undisturbed; while any is | While any is, so a failover gets no allowance. It lapses when the last one fails and at a restore, until the follower has recovered. At first it resumed with the upstream, which gave two sequential snapshots, or 11 s of missed log, only 3 s. |
| Loss on followers' links | 5% everywhere; in two scenarios | In two. Plain TCP carried 1.8 MB/s of a 2 MB/s link at 5% loss. But with several clusters on four cores, the emulator stretched round trips of 6 ms to 24 to 38 ms, and of 21 ms to 150 ms. BBR sizes its window by the shortest, so streams fell to about the log's rate, and up to 12 s behind. With one cluster at the full load, the end of a chain of two lossy hops lagged by up to 2.8 s during a failover. |

**A follower that restarted during a partition blocked `wait` and `verify` for five minutes.** `cut-off-followers` ended with
two processes under each name in the registry. The kernel had kept retransmitting the killed process's poll, which so arrived
after its successor had started. Connections to an upstream now discard unsent data when they close. A proxy that delays a
poll could still cause it.

Three bugs were seeded into one build, which ran `scope-change`:

| Bug | Caught by |
|---|---|
| A point read skips the check of the scope | `scopes` 688 times, `read-at-index`, `linearizability` and others |
| A follower ignores its upstream's staleness | `staleness`, at the full followers too |
| The filter drops a prefix delete that starts before a stored prefix | `epilog verify` |

## Unexplained

A later [audit](fault-test-audit.md) found the cause of this, and judged the test changes above.

Once, in `corrupt-all`, a voter took 13.9 s to serve every key again. It took at most 4.2 s in five more runs, and the
slow run's logs were not kept. `--keep` exists because of that.
