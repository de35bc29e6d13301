# The rated load is the floor of admission

## Problem

The leader promised twice the rated load, counted in the cost of compressed log. That held neither way.

- Incompressible values cost four times as much, so a quarter of the user's own 3,000 changes/s were refused while a site lagged or none ran.
- Small changes cost little, so 34,000 of them a second were always admitted, also while a slow host fell seconds behind.

## Options

| Option | Verdict |
|---|---|
| Raise the floor to the cost of incompressible values | It would admit 60,000 small changes a second whatever the sites report |
| Charge each block the lesser of its cost and its share of the rated load | That share is the larger of keys and bytes. Its sum over blocks exceeds both totals when value sizes vary, and it counts staging and undo records against the user |
| Two buckets, of keys and of request bytes, that pay for every write | After an overload both are full, so ordinary load is refused for a while |
| **The same two, paying only for the writes that the fleet's limit would refuse** | Chosen. Those writes are charged to the fleet's limit too, so the admitted rate is the larger of the two and not their sum |

With base64 values at 3,000 changes/s, none of 2,250 transactions was refused in each of four cases: an empty roster, healthy sites, no site
running, and a site behind 12 Mbit/s.

## What a site reports

**A backlog of checkpoints** counts as 2 s of lag. A field of its own would be cleaner, but an older replica in the tree would drop it. With 16
writers of random small values and a replica on one core, memory had passed 2 GB. It now peaked at 1.4 GB in 270 s, at 113,000 changes/s, with the
replica up to three checkpoints behind. That run includes the store's own bound, so it does not show this change by itself. A site whose checkpoints
fail reports no backlog, since a slower log would not help it.

**A site that applies nothing** still hears of new blocks, so it counted for good, and would now hold every writer at the floor. It stops
counting after 3 s, when the promise is already broken.

## Forwarding

A node had three controllers for forwarded writes, each with its own lock and its own notion of the leader. They are one limiter now, with the same
rules. No rule was dropped: [the measurements](promise-check.md) show that the limit in bytes fails for small writes, and a window starts only
after a write has timed out. The fault scenarios `overload` and `backlog` passed, once each.
