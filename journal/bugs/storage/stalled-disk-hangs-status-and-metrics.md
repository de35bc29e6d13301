# A stalled disk hangs the status and the metrics

**Found by** an independent tester (a model).

**Promise.** guarantees.md, "Time and recovery": a node that lacks disk "falls behind and reports its staleness".
Minor: reads and `/readyz?max_lag` stay truthful, and `EpilogNodeDown` would fire in place of `EpilogNodeStale`.

**Steps:** freeze a replica's or a voter's file system (`fsfreeze`, the project's own "disk stall"), commit one put, and request
`/v1/status` or `/metrics` at that node.

**Expected:** an answer with a growing staleness. **Got:** no answer until the disk returns. Also seen:
- `epilog status` elsewhere calls the node `unreachable`, though it serves old rules to its clients.
- `epilog status` with that node as the first of two endpoints takes 36 s.
- Each abandoned request keeps its socket: 2,500 requests left 2,512 descriptors open.

**Repeats:** script 2/2, and at a leader, a voter and replicas in three exploratory runs. `--control` passes.

**Cause** (from a goroutine dump): `Store.Apply` holds the generation mutex during `blocklog.(*Log).Append`. `Node.Status` calls
`describeLocalState`, then `Store.Stats`, then `lockGeneration`, which waits for that mutex and has no context.

**The same mistake elsewhere:** in the dump, `NeedsSlowerLog` blocks the lag reports (`Node.getProgress`), and `CheckStopped` blocks the
catch-up loop. By reading, these call `GetStatus` too: Redis `INFO` (some clients send it on each connection), etcd `Status` and
`MemberList`, the embedded `Replica.Status`, and a follower's registration.

**Fix.** The status and the metrics take everything that can wait for the disk from one report. After 0.5 s they use the previous one, and start no other until it returns. That covers every lock and system call there, which publishing the store's statistics would not.
The lag reports still stop, so the leader does not wait for such a site.

**Test.** `TestLastKnownOutlastsAReadThatHangs`, `TestStatusAndMetricsLeaveAStalledDiskAlone`. Only the tester's script froze a real file system.
