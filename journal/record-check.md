# Checking a record of clients against the promises

A model that wrote none of the product listed what the documents promise. It recorded what real clients sent and received while nodes failed, and checked
that record against each promise. It found two wrong answers, which are fixed, and two needless failures, which are known issues.

## Method

The checker is a separate program, outside this repository. It uses only the executable, the HTTP, Redis and etcd protocols, and the Go client.
Each run has five voters, three replicas, three full followers and three scoped ones. Followers have upstreams at other sites, and two follow another follower.

| Run | Load | Faults |
|---|---|---|
| `processes` | 130 s | Kills of the leader, an upstream or all nodes; crash loops, pauses, isolation, emptied disks, a replaced voter, handovers, changes of scope |
| `network` | 130 s | Partitions in one or both directions, loss, delay, duplicates and reordering, which overlap kills, restarts and floods |
| `disks` | 110 s | Damaged, old, full, slow and failing disks; kills during checkpoints |
| `log` | 110 s, rule sets of 10 MiB, one core for each replica | A kill, pause or isolation while a staging is open; emptied followers, changes of scope |
| `prefetch` | 90 s, rule sets of 24 MiB | The same while attachments arrive; 20% loss |
| `freshness` | 70 s, up to 2,400 changes a second | A minority or an upstream fails; 20% loss. Only this run judges time, on eight quiet cores. |

Rollouts, overrides, changes of labels and leases run throughout. Runs are not seeded.

**The state of each site** comes from a watch, and every read and every other watch must agree with it. A second model, written from [Who owns a key](../docs/ownership.md) and
[What a site sees](../docs/reference/rollouts.md#what-a-site-sees) alone, replays the *requests* in the order of their indexes, and must agree with every site at every index.

A client cannot tell on which side of a deadline the leader evaluated a commit. Deadlines that outlast the run would avoid that, but would have missed the first defect below.
So the model keeps a set of possible states for each key, and drops those that a watch contradicts.

**The checker can fail:** each of 76 corruptions of a saved record, such as half a stage at one site or a lost hidden value, was reported by the check meant for it.

## Results

The counts are sums over five runs at 515a9676 and `freshness` at 458ff608, with 172 faults. The 32-core machine was shared, and its load average exceeded 300 at times.

| Promise | Check | Observations | Result |
|---|---|---|---|
| Durability | Each acknowledged write is in the log, at its index | 45,939 | Held |
| One order | Each entry has one request, and no index contradicts what a client had seen | 54,247; 54,311 | Held |
| Conditions are linearizable | True just before the commit, or false at some time during the request | 15,362; 2,374 | Held |
| Atomicity | An entry equals its request | 53,668 | Held |
| A refusal is final | No refused request is in the log | 6,799 | Held |
| A retry applies once | One index for a request ID, also when it is repeated much later | 11,233; 3,242 | Held |
| A `ttl` never ends early; expiry is a commit | By the clients' own clock; nothing is overdue at the end | 31,270; 125,432 | Held |
| A lease lasts its TTL, and its keys end together | From the sending of the last acknowledged renewal | 832 leases, 2,835 renewals | Held |
| Committed state only | A read equals the model at its index, in every protocol | 79,239 | Held |
| The same at a follower | Those reads at full and at scoped ones | 14,110; 8,068 | Held |
| Minimum index; past index; linearizable reads | The index of the response | 25,373; 9,225; 10,803 | Held |
| Staleness is never understated; `max_staleness` | No commit that a client saw before the bound is missing | 39,572; 6,339 | Held |
| No answer before catching up | A read has every index seen before its node's start | 30,171 | Held |
| Watches are whole, in order and once | Resumed at random nodes, over HTTP, etcd and the Go client | 249,635 | Held |
| Freshness, also when an upstream fails | The age of the oldest index that a node without a fault lacks | 4,642 | Held; at most 0.6 s |
| Nodes repair themselves, and end equal | A final scan of each node, and `verify` | 282 scans | Held. In two other runs, `verify` **also waited for a dead process;** a known issue. |
| `verify` calls no healthy node different | Its verdict during faults | 67 | **Failed once;** fixed |
| An index and a site name one state | A key at a site equals the model: 315 rollouts (132 finished; 183 aborted, 36 of them by their deadline), 177 further stages, and overrides and labels | 14.9 million | **Failed in an earlier run;** fixed |
| A watcher gets a step as one transaction, with exactly its keys | Its events lead through the site's states; none for a hidden write | 109,116; 34,403 | Held since that fix |
| Reads keep their site, also across a failover | Reads under a rollout; the `mod_index` of the deciding write | 23,487; 40,872 | Held |
| A large publication is atomic | The checks above, with 8 prefetched and 9 in the log | 17 | Held |
| `apply` and `rollback` delete only entries; a lifted block stays lifted | The model above; the target of `previous` and of a tag; nested rule sets | 2.9 million; 138; 115 | Held |
| No write brings an expired value back | Each expiring value that a write makes visible in the base | 23,715 | Held |
| A prefix has one rollout; `apply --stages` reports its end | Refusals and exit codes | 720; 60 | Held |
| Guards and freezes | No commit passes one | 6,692; 2,451 | Held |
| A Redis pipeline runs in order | Some division into commits gives its replies | 1,511 | Held |
| Outside a scope, and only there, a read is `not_stored` | Each answer and each refusal | 8,068; 5,788 | Held |
| No value outside its scope reaches a follower | A search of its files, which does find those values at a full follower | 18 | Held |
| `wait` covers followers | No node answers from an older index after a complete wait | 48,586 | Held |
| Writes pass through a scoped follower | A token that may write the key | In each run with pipelines | **Refused outside the scope;** a [known issue](../docs/known-issues.md) |

## Every failed run

| Report | Cause | Change |
|---|---|---|
| A key that a rollout had dropped came back at every site, in the commit that made the rollout a version | **The product.** Its deadline had passed 164 ms before, so the commit left it to expiry, while it ended the overlay that hid it. In a test, 7,000 entries of a feed came back. | That commit removes such entries: `TestCompletionDoesNotUncoverDroppedEntriesThatAwaitTheirExpiry` |
| `verify` called a scoped follower different | **The product.** The follower hashed its old prefixes in the state of a narrower scope. Its 3,793 keys were exactly those of the new one. | The verdict is incomplete: `TestFollowerGivesNoDigestOfPrefixesThatItNoLongerStores` |
| `NOPERM` for a permitted Redis write | **The product;** the known issue above | The checker accepts it only outside the follower's scope |
| The final `verify` was incomplete for a healthy follower, in two runs | **The product.** The first guess, a shortage of CPU, was wrong: in both runs no later wait had completed either. The follower had crashed twice beside a restart of its upstream, whose file then made the dead process look like another server of that name. That sequence alone gave it in three of three runs. | A [known issue](../docs/known-issues.md), since dropping that entry could let a wait pass for a real twin. The checker accepts it only if every running node is equal. |
| Extra keys after `apply` and `rollback`, in two runs | The checker's older model lacked hidden values, one that its own transaction hides, and the return of an emptied nested rule set | Those rules, from the ownership page |
| A pruning rollback did not return a temporary value | The new model counted a value of the target that had since expired | A kept state omits those, as that page says |
| A torn block in a voter's log | The voter had just been killed | One is accepted for each kill |
| `invalid_request`, or an unparsed error, in three runs | The checker sent misspelled addresses and a `null` value, and did not parse the error of a gateway stream | The checker |

After both fixes, `log` passed at f7753d2d, and `processes` failed only by that dead process.

One `apply` of 10 MiB took 49 s beside about six edits a second of its own keys, with a leader kill, where most took 4 to 6 s. That fits the documented restarts of a staging, which were not counted.

## After the last fix

All six runs were repeated on the product code of 39ab78b5, on eight cores, and none had a violation. They checked 50,249 durable writes, 851 leases and 24 large publications, 7 of them prefetched.
`disks` met the known issue of a dead follower's registration.

Beside them, [the 81 fault scenarios outside CI's sample](reports/scenarios-39ab78b5.txt) ran once each with seed 1, six at a time on 24 cores, and all passed. So did the simulator's seeds 1 to 10,000.

## The guarantees, compared with 2d8a7d4

These weaker rules have a changelog entry: `expires_at` and wall time follow a majority of the clocks, `wait` can need a majority of the voters, and a node disconnects clients at its memory limit.
The new limits on delayed retries, on the guaranteed rate of a large transaction and on etcd clients of a rebuilt cluster describe what 2d8a7d4 did too.

Two known issues of 2d8a7d4 are now listed as outside the promises, without a changelog entry or a change of behaviour: an uplink that collapses into a deep queue, which is an exception to freshness, and an etcd client with a 4 MiB limit.

## Not checked

- Power loss and `fsync`, since the data was in memory; clock steps; restores, vouches, the archive, and upgrades from an earlier release.
- The fleet's scale and distances, the guaranteed rate, overload, the memory limit, and how long writes stop.
- `render`, the Lua module, `/v1/authorize`, embedding, input files, the audit, rights and revocations, and etcd over gRPC.
- The selector `percent`, `--require-stages`, ties of overrides, and the questions about added keys. Each publication confirmed everything.
- Nested rule sets have only the older model, which accepts any earlier temporary value of a key as its hidden one.
- Whether each `compacted`, `guard_failed` or `no_quorum` was justified.
