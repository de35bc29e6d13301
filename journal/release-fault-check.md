# Release fault check

A model that wrote none of the system repeated the [final fault check](final-fault-check.md) after the speed changes. No run
failed. Scenarios used seed 1 on one 32-core host, with data on tmpfs, so `fsync` cost almost nothing.

| Commit | Scenarios | Simulator |
|---|---|---|
| d40a838 | 44 of 44 passed, with 1,906,892 successful reads and 315,762 acknowledgements | 2,000 seeds passed |
| 8d7f6c6 | 43 of 43 passed; `island` was not run | 2,000 seeds passed |
| a5eb667 | Not run. Its only server change is 03424fb, a limit on catch-up requests. | 300 seeds passed |

`island` took 954 s, and both replicas rejoined within 2.5 s.

`overload`, which failed the previous check on a saturated host, passed twice: of 15,570 writes, 812 committed and the rest got
`overloaded`. Memory grew by at most 70 MiB. The scenario does not judge the background workload's outcomes, of which 4 and 3 were
`outcome_unknown`. A passing run saves no history, so their cause is unknown.

Every required promise has a check or a scenario in [guarantees](../docs/guarantees.md), and every test named there exists.
Scenarios have at most 24 nodes, so they do not cover the full fleet or a 3 GB snapshot.

## Review

Reading these commits found no wrong answer, lost write, stall or unbounded memory.

| Commit | Further evidence |
|---|---|
| d19dbbd, batched gRPC responses | A temporary test offered 20,480 calls under the race detector. A client that withheld its window held 17 MB of the budget, and one that stopped reading 3 MB. Both held none after the stall timeout. |
| 076e3e1, compression outside the loop | The sequencer's tests passed under the race detector. |
| e643149 and 58ad900, range search and watcher wakeups | Their tests passed under the race detector. |
| 6b745e8, compression in steps | A temporary test round-tripped 2,000 random inputs, a third of them at step boundaries. |
| d28a857, 8d7f6c6, 03424fb | Only the runs above. |

No fault test was weakened since 349a836.

The `freshness` exemption of 39a37bf is right for voters and linearizable replicas, which need the leader for such a read. It is
**wider than necessary**: it also excuses a timeout at a replica in cache mode, which needs no leader. It excuses only errors on
past revisions, so it cannot hide a wrong answer. It is unchanged.

## After this check

The author of the last changes ran the same 43 scenarios at a5eb667 and at 41dca47, which has the released server. All passed both times.
