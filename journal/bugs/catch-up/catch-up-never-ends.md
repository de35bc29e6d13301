# A catch-up never ended on a link with a quarter to spare

**Found by** the model that wrote [the receiver](../../catch-up-without-estimates.md). The manual was then changed to ask for half, and `interrupted-download` got a wider link.
A later review listed it as a broken promise.

## How it showed

The new scenario `narrow-link-catch-up` stops a site for 15 s at the rated load, on a link with a quarter more than it usually receives. At 9de40e7 it had not caught up after 120 s.

## Causes

- Responses yield to 10 ms of queue. On such a link every pushed block queues for longer, so each source stayed near its least rate of 64 KB/s. TCP flows have the same effect.
- A download's start overflowed the link. Gossip could not repair that beside its own push, jumped, and added seconds to the gap.
- A new process asks for parity for 5% loss, and measures loss only while its link is not full. That parity alone can exceed the quarter.
- A pause of gossip ended as soon as the log took most of the download, which on a narrow link it always does.
- A source kept a checkpoint for an hour. At a spare quarter, 3 GB take over three.

## Fix

- Each poll names a minimum rate, below which responses do not yield. It is what a link with a spare quarter has, so TCP keeps the rest. The field is one that polls did not use, and an older source ignores it.
- Gossip also pauses on a narrow link, until nothing is missing or the missing data stops shrinking.
- Gossip on a full link [pulls in order](../admission/flood-breaks-freshness.md) and lowers its parity. It closes the last seconds after a pause, where it used to jump.
- A source keeps a checkpoint for six hours while it is polled. No test runs that long.

| Seconds until current, one run each | 15 s away, before | Now | Emptied, before | Now |
|---|---|---|---|---|
| A quarter to spare | Not within 120 | 37 | Not reached | 36 |
| The same with 5% loss | Not run | 18 | Not run | 22 |
| 50 Mbit/s beside four Reno flows | 38, on a busy machine | 9 | 35 | 3 |

TCP carried 39 Mbit/s in that run, against 41 before. With 7 MB of data the old build ends beside TCP too, so that scenario guards the rate and does not show the bug.

## What failed

The minimum rate alone, with gossip running, gave about 100 KB/s: the download kept pausing for the late live log, and neither run ended within 120 s.

## Cost

A site that catches up takes up to a quarter more than its usual traffic from TCP. A source may hold six hours of log for a receiver that never finishes.
A replica that catches up slowly relays nothing meanwhile.

## Tests

`narrow-link-catch-up`, `TestNarrowLinkRecoversFromRestart` and `TestBulkKeepsItsMinimumRateBesideAQueue` failed without the fix. `TestNarrowLinkReplacesGossipByAMinimumRate` has the receiver's rules.
`interrupted-download` has its link of 12 Mbit/s and its loop devices again. In that form it passed once at 9de40e7 too.
