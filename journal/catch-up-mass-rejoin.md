# Catch-up: spreading a mass rejoin

## Problem

300 replicas need 300 snapshots at once. The goal is to finish within 1.5 times one download at link rate, with no node
serving more than three snapshots and the voters under 2%.

## Model

`internal/sim/rejoin` drives the production state machine: 5 voters and 900 replicas in the six reference regions, japan
and singapore 40 minutes behind, 1,000 chunks of 1 MB compressed and 210 MB of log since the checkpoint. The floor, at
the raw 200 Mbit/s, is 48.4 s. Loss, headers and live gossip take 15% of a link, so 1.17 is the best possible ratio.
Links are shared fairly. CPU, disk, congestion control and links between regions are unlimited or absent. One seed per row.

## Saturation, and what each mechanism gains

Measured with the first version, which kept 8 transfers in flight and admitted 8. Mechanisms are removed outside the
state machine (`TestMechanismsAlone`). "Queue" is the longest backlog on an uplink.

| Mechanisms | Last current | Ratio | Most served by a node | Copies into a region | Voters | Queue |
|---|---|---|---|---|---|---|
| None: all pull from the voters | 670 s | 13.85 | 61 | 150 | 100% | 3.97 s |
| Only healthy replicas as sources | 164 s | 3.38 | 1.59 | 150 | 0% | 0.51 s |
| Only receivers serving each other | 96 s | 1.98 | 1.43 | 1.7 | 1.14% | 3.97 s |
| All but admission | 86 s | 1.78 | 1.34 | 2.8 | 0% | 1.51 s |
| All but healthy replicas | 81 s | 1.67 | 1.29 | 1.4 | 0.90% | 0.17 s |
| All but region labels | 92 s | 1.89 | 0.86 | 115 | 0% | 0.16 s |
| All | 72 s | 1.48 | 1.15 | 2.9 | 0% | 0.17 s |

The run with only admission hit its 20-minute real-time limit on a busy machine. With 30 chunks it cut the voters' queue
from 3.96 s to 0.07 s and raised the time from 35 s to 54 s, because a voter then gives only half its link. Admission
protects a source; it adds no capacity.

## The final version

| Scenario | Last current | Ratio | Most served by a node | Copies into a region | Voters |
|---|---|---|---|---|---|
| Beyond retention | 61.4 s | 1.27 | 1.02 | 2.9 | 0% |
| Within retention, 8 minutes of log | 17.9 s | 1.33 | 1.02 | 3.0 | 0% |
| A voter killed, and the busiest node every 3 s, ten times | 61.8 s | 1.28 | 1.02 | 2.9 | 0% |
| Sources move to the next checkpoint | 66.6 s | 1.38 | 1.07 | 3.8 | 0% |
| 20% of sources corrupt, 20% at 2 Mbit/s | 70.7 s | 1.46 | 1.09 | 3.0 | 0% |

## Decisions and mistakes

- **The log is shared like chunks.** It is a sixth of the bytes, and all of them within retention. If every receiver
  fetched it in order, none would have what a neighbor lacks. So the spool takes aligned pieces in any order.
- **Importers come from a rendezvous hash**, not a tracker. It needs no messages, and a dead importer costs 0.6 s.
- **Slow sources made the tail**: 2.07 in the first version. A larger window made a 20-replica run worse (2.07 to 2.64).
  Allowing more duplicate requests changed nothing, because requests to slow sources filled the window. Limiting
  unmeasured sources to four requests and cancelling a slow one's backlog gave 1.77.
- **A receiver on a slow link blamed every replica** and took 49% of its bytes from voters. Three slow holders now mean
  that the receiver's link is the cause: 1%.
- A source that always answered Busy could stall a receiver for ever. Two seconds of refusals now count as slow.
- A repair with a damaged log never ended under writes: it ignored the store's log up to the moving head. A socket test
  found it. It now ignores that log only up to the head at the failure.
