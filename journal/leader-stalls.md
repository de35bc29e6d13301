# The garbage collector and a transaction of a million keys

**Problem.** Replacing a list of 1M addresses deposed the leader in two of six runs. The election timeout is 400 ms.

**First cause.** The runtime cannot preempt one copy of 2,000,000 operations, which took 0.55 s, and a collection waited for it with every goroutine stopped.
`kv.ConcatOps` and `kv.GrowOps` copy in steps. The longest stop of the world was then 31 ms.

**Second cause.** The leader still stalled for up to 282 ms. Marking took 0.3 to 0.9 s, but it is concurrent, so that alone explained nothing. An execution trace showed this:

1. A list of 100 to 200 MB is allocated at once, and passes the heap goal, which is only a quarter above the live heap.
2. The cycle thus starts without headroom, and every goroutine that allocates must first mark. Raft's loop did so with its mutex held, found no work, and parked.
3. The dedicated mark worker woke it into its own processor's queue. No other processor was idle, so none stole it for 164 ms.

Such a stall is bounded only by the duration of marking, which exceeds the timeout.

**Method.** Three voters, the leader on two cores, with one client that writes a small key every 10 ms. `apply` replaced 1M addresses by 1M others, and `rollback` undid that. The stall is the slowest `GET /readyz`
at the leader, polled every 10 ms. The host was shared, so a process on each of those cores also measured its own longest sleep of 5 ms. Those delays are in parentheses.

| Build | Longest stall of each replacement or rollback, in ms | Elections | Peak heap |
|---|---|---|---|
| Copies in steps | 81 (63), 157 (58), 164 (86), 282 (17), 50 (14), 106 (14), 152 (43), 182 (53) | 0 | 1,138 MB |
| With headroom | 30 (25), 33 (26), 72 (84), 49 (49), 54 (45), 36 (18) | 0 | 1,215 MB |
| Copies in steps, again | 68 (18), 129 (16), 40 (18), 92 (14) | 0 | 1,140 MB |
| With headroom, and `--ttl 24h` | 24 (15), 29 (21), 32 (18), 22 (32), 20 (14), 24 (19) | 0 | 1,362 MB |
| With headroom, five voters on four shared cores | 42 (18), 74 (30), 205 (255), 181 (117) | 0 | 1,150 MB |

Without `--ttl`, the leader's resident memory peaked at 2.4 GB with headroom, and at 2.6 GB without.

**Choice.** While over 32 MiB of a voter's heap holds pointers, its goal gets headroom of twice that size, and the voter starts each cycle itself at the usual point.
Replicas keep the tight goal, since their memory budgets depend on it and their stalls depose nobody.

| Option | Why not |
|---|---|
| Operations without pointers, as offsets into one buffer | It would also shorten marking, but changes every user of `kv.Op`. Not built. |
| A higher `GOGC` | The garbage fills the headroom, so memory grows, and a list still passes the goal whenever it comes late in a cycle. Not measured. |
| A longer election timeout during large transactions | A real failure would then stop writes for longer. |

**What remains.** The slowest small write beside such a transaction took 0.4 to 1 s with either build, once 1.6 s with `--ttl`, and up to 2.4 s with five voters. An operator who sets `GOGC` turns the headroom off.
