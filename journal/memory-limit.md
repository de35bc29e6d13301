# One memory limit

## Problem

The tiers of the clients' memory budget summed to 2,258 MiB, on a replica for which the manual asks 2 GB. Connections, calls and watches
were outside them, and bounded only by counts.

The first step was to measure. `TestNoClientTakesANodePastItsMemoryLimit` runs nine kinds of client for 6 s each against one voter, on a shared 32-core machine.
The figures are the peak of anonymous memory in MiB, from one run each. "After" ran in a control group of 2,048 MiB, with no setting.

| Clients | Before | After |
|---|---|---|
| 8,192 unfinished requests with 60 KB of short header fields, without a token | **10,105** | 1,164 |
| 14,000 stalled scans | 1,676 | 1,013 |
| 14,000 stalled HTTP watches, in 200 blocks | 915 | 642 |
| 512 unfinished uploads of up to 200 MB | 229 | 336 |
| 8,192 unfinished Redis requests of 59 KB | 1,058 | 1,060 |
| 512 Redis requests and replies of up to 59 MB | 1,733 | 1,041 |
| 100,000 idle etcd watches | 934 | 946 |
| 20,000 stalled etcd watches | 1,083 | 1,080 |
| 20,000 stalled etcd reads of 12 to 18 MB | 1,791 | 1,492 |
| A ninth of each together, for 12 s | **4,915** | 1,473 |

So the budget was the smaller part. The worst case was in net/http, and nobody had listed it.

## Options

| Option | Result |
|---|---|
| Scale the tiers to the limit | Not built alone. It covers three of the nine rows, and a 2 GB node would refuse the largest transaction. |
| Derive the limits on connections and watches from their worst case | Not built. At 256 KB for a stalled watch, a 2 GB node would admit 2,000 instead of the tested 10,000, which take a tenth of that each. |
| Reserve for every buffer and block | Not built. Most belong to libraries. Watches share their blocks, so charging each would make stalled ones delay the others. |
| A ceiling over the large tiers, and a governor that measures the process and sheds clients | Chosen. It costs nothing until the memory is short, and covers kinds of client that nobody has listed. |

The governor alone failed on the header fields: with a limit of 256 MiB and 24 cores, the node reached 394. Each connection grew twentyfold within
milliseconds, faster than a collection can show it. With at most 1,024 fields that row takes 119 to 184 MiB, and the worst of all rows 231, in three runs.
A loop that measures always lags, so another such amplification could still overshoot. Thresholds of 65% and 78% leave the room for the lag.

It finds the connections through `/proc/self/fd`, and ranks them by the kernel's statistics. A list in the process would have needed a hook in each protocol,
and would lose a connection whenever an event loop or a handover replaces its descriptor.

## Waiting

- A call that discards a partial response now takes its request's charge back to the request's tier, even if that overdraws it. The memory exists already.
- A reservation that grows in the last tier waits only if it would fit beside the others that wait there. Before, two could wait for each other for 10 s.
  Refusing every second waiter would be simpler, but would fail those that only need a third to finish.
- No finite budget has room for every token, so a larger reserve only moves the number of tokens that fill it. A token that has waited for 2 s now ends the
  transfers of tokens that hold more than it would. Tokens that hold equally much still take turns.
- An HTTP watch takes a buffer of 32 or 128 KiB only from the idle half of a tier, and otherwise sends in pieces of 2 KiB. It never waits for memory.

## A replica with less memory than the leader

A replica in a control group of 450 MiB was killed during an import of 5.4 million short keys, after 18 s. The leader marks a checkpoint when its own delta's index reaches 192 MiB,
and every node kept up to four times that, four past states and 192 MiB of spare mappings, whatever its limit.

| Option | Verdict |
|---|---|
| Map the index from temporary files beyond a share of the limit | The smallest change, and the replica stays fresh. But the index has no checksums, so a page that the disk returns wrong would be a wrong answer. |
| A checkpoint of the replica's own | Each checkpoint derives from the previous one, so its manifests would differ from the voters' for ever. |
| Ask the leader for an earlier checkpoint | The leader marks one every 30 s under such a load anyway. More would let the smallest site set every node's work, and a replica that is behind still meets the old marks. |
| Stop at a third of the limit, and continue from a checkpoint or a snapshot | Chosen. A full disk and a panic already take that path. |

The governor now also drops the past states and the spare mappings before it disconnects a client.

| `TestNoWriterTakesAReplicaPastItsMemoryLimit`, one run each | Before | After |
|---|---|---|
| 160,000 keys of 2 KB, with a setting of 256 MiB | 428 MiB | 215 MiB |
| 5.4 million keys of 26 bytes, in a control group of 450 MiB | Killed | 379 MiB, and current 23 s after the import |

The third was too much. With many cores the first case exceeded 256 MiB in 5 of 20 runs, and reached 280: the layers and the values had two thirds, and the Go runtime's own limit never falls below 36%.
With a quarter for each, 24 runs took 189 to 220 MiB.

A staged transaction is indexed whole, and a start replays whatever the node had applied. So a limit that is too small for one transaction, or is lowered beside a large delta, can still be exceeded.

**Catch-up's window ignored the limit.** A tester (a model) imported 3 million short keys into nodes in control groups. Full and scoped followers survived at 128 MiB, but a replica was killed in all four runs at 128 and 160 MiB.
Its heap held 70 MB, most of it pending responses, beside the layers of the stopped store. That window is now at most a 32nd of the limit, and the heap held 23 MB. Both runs at 160 MiB then survived, with up to 153 MiB,
and two of three at 128. One transaction of 990,000 keys took 253 of 256 MiB, and killed a replica and a scoped follower at 225; the follower died again at each start. Those runs had the third.
With the quarter, that transaction took 223 of 225 MiB and 240 of 256, and a replica of 128 MiB was still killed in one of three imports.
