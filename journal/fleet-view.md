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

- At most one poll per site is in flight, shared by all askers, and a node starts at most 2,500 polls a second. A sweep of
  10,000 sites therefore takes at least 4 s; that size was not run.
- A report is dated by the asker's monotonic clock at the time it sent the poll, plus the time that the site says it held
  it, capped by the time that passed. Displayed staleness is the reported one plus that age.
- `wait` is the same poll with an index: the site holds it for up to 500 ms. A report proves an index for about 3 s only,
  since a site can lose its disk. An index that the asked node has not applied is never sent, or one mistyped index would
  prolong everybody's polls.
- Each response starts with the responder's name. Without that, a roster entry with another site's address is "current".
- `verify` fixes one index, and each site hashes its past view at that index, so writes continue. The voter set and the
  checkpoint mark are left out because the leader changes them without taking an index.

## Measurements

`go test -bench ThousandSites -cpu 4 -benchtime 3x ./internal/fleet`: 1,000 real transport endpoints in one process that share
one small store, 200 ms round trip, 5% loss each way, on a busy shared 32-core host.

| Operation | Mean of 3 |
|---|---|
| First status, including 999 handshakes | 1.13 s, no site wrongly unreachable |
| `wait` for an index that every site has | 0.50 s |
| `verify` | 0.51 s |

The last two are the rate limit (0.3 s) plus one round trip. On six real processes with 1M keys, `verify` took 0.46 s, and a
put followed by `wait` 6.1 ms against 5.2 ms for the put alone.

## Known gaps

A concurrent `verify` joins the one in progress, so its index can predate the request; the result names the index. The
responder's name is its own claim, because a call does not return the peer's certificate.
