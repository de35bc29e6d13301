# The fleet view: polling on demand

## Problem

`status`, `wait` and `verify` need an answer from every site on the roster, 1,000 to 10,000 of them, at any node. Each has
a wrong answer that an operator would act on: a dead site shown as fresh, a site counted as having an index that it lacks,
a site that could not be compared shown as equal.

## Options

Only the last was built; the figures for the others are arithmetic.

| Option | Cost | Verdict |
|---|---|---|
| Applied index in SWIM metadata | Every change reaches every member, and full convergence takes minutes | Too slow for `wait` |
| Every site pushes a report to the voters each second | 1,000 to 10,000 messages/s per voter while nobody looks | Only voters could answer, and `wait` would add up to 1 s |
| Aggregate up the gossip overlay | Cheap | A site that is behind has often lost its parents, so the reports that matter vanish |
| The asked node polls each site | Nothing when idle; one call per site when asked | Chosen |

## Design

- At most one poll per site is in flight, shared by all requesters, and a node starts at most 2,500 polls a second. A sweep of
  10,000 sites therefore takes at least 4 s.
- A report is dated by the requester's monotonic clock at the time it sent the poll, plus the time that the site says it held
  it, capped by the time that passed. Displayed staleness is the reported one plus that age.
- `wait` is the same poll with an index: the site holds it for up to 500 ms. A report proves an index for about 3 s only,
  since a site can lose its disk. An index that the asked node has not applied is never sent, or one mistyped index would
  prolong everybody's polls.
- Each response starts with the responder's name. Without that, a roster entry with another site's address is "current".
- `verify` fixes one index, and each site hashes its past view at that index, so writes continue. The voter set and the
  checkpoint mark are left out because the leader changes them without taking an index.

## Measurements

`go test -run '^$' -bench Scale -benchtime 1x ./internal/fleet`: every site is a real transport endpoint in one process, on six
cores of a shared host. The asked node is a replica in us-east with a 200 Mbit/s link, the reference round trips and 5% loss each
way. Single runs; traffic is the asked node's. An arrow leads from the figure before the changes below.

| | Seconds | Packets sent and received | MB sent | MB received | MB to the client |
|---|---|---|---|---|---|
| **1,000 sites** | | | | | |
| First `status`, with handshakes | 0.96 | 31,000 | 4.0 | 8.9 → 4.6 | 1.0 |
| `status` | 0.53 | 19,000 | 0.6 | 5.5 → 1.8 | 1.0 |
| `wait` | 0.52 | 15,000 | 0.5 | 5.0 → 1.6 | 0.44 → 0.005 |
| First `status`, a third of the sites down | 2.45 | 26,000 | 5.1 | 5.4 → 2.7 | 0.7 |
| **10,000 sites** | | | | | |
| First `status` | 6.0 | 423,000 → 319,000 | 62 → 39 | 119 → 45 | 10.5 |
| `status` | 4.2 | 172,000 | 5.2 | 55 → 18 | 10.5 |
| `wait` | 4.1 | 156,000 | 4.9 | 49 → 16 | 62 → 0.9 |
| First `status`, a third of the sites down | 6.1 → 10.7 | 283,000 | 57 | 54 → 27 | 7.5 |

The asked node retains 4.9 MB for 1,000 sites and 45 to 57 MB for 10,000, sessions included. During the first `status` the
goroutine stacks of the whole process grow by 14 and 123 MB. All costs are linear, and the time is the rate limit plus a round trip.

| Change | Reason and gain |
|---|---|
| Reports are compressed with a fixed dictionary | The transport sends about six copies on a path of unknown loss. Reports took 105 Mbit/s, where we had assumed 20; now 34. |
| Progress calls of `wait` fetch only names | Each had returned the last report of every pending site, four times a second. This is the last column. |
| At most 512 calls are unanswered, and a poll's timeout starts when it is sent | A handshake costs the asked node 0.56 ms on one goroutine, so it fell behind the rate limit and reported 277 of 10,000 healthy sites as unreachable; now 0 in two runs. It lengthens the last row. |

In a third run, at a load average of 45, the first `status` still reported 173 of 1,000 and 6,112 of 10,000 healthy sites as
unreachable, and the next one 1 and 399. By arithmetic that happens below about 250 handshakes a second. Before the changes, one
`verify` of 10,000 sites was incomplete for a reason that was not recorded; both later ones were complete.

On six real processes with 1M keys, `verify` took 0.46 s, and a
put followed by `wait` 6.1 ms against 5.2 ms for the put alone.

## Later changes

[on-call-view.md](on-call-view.md) replaces the compressed reports and the displayed staleness, and adds relays.
[gather-tree.md](gather-tree.md) sends the polls of a large fleet through the voters, and replaces the benchmark above.

## Known gaps

A concurrent `verify` joins the one in progress, so its index can predate the request; the result names the index. The
responder's name is its own claim, because a call does not return the peer's certificate.
