# The staleness bound

## Problem

A replica must report how long ago its state was the newest committed state, and never too little: not when it is cut
off with its neighbors, not when a clock is wrong, and not when it or a relay was paused.

## Options

| Option | Verdict |
|---|---|
| Own wall clock minus the block's time | Wrong by the offset between two clocks |
| Time since the last block or contact | Blocks that waited in a socket buffer look new, and an island confirms itself |
| A peer's bound, counted from the reply's arrival | Tried as a mutation: `TestPausesNeverUnderstateStaleness` found 172 ms reported for an actual 4,482 ms |
| A peer's bound, counted from the probe's departure | Chosen. Every delay enlarges it |
| Every replica asks the leader | Exact, but its load grows with the fleet, and a replica may reach no voter |

The bound travels in the replies that already renew subscriptions, so it adds no packet.

## Details

- A node passes on the newest confirmation whose block it has *verified*, even if its store has not applied it. A slow
  disk then does not raise the staleness of a whole subtree, and an invented position stops at the first hop.
- Nonces start at a random value and are used once, so neither a duplicate nor a reply to an earlier process counts.
- Under load a store never equals its peers' heads at one instant. "Current" therefore means that it has what they had at
  most 3 s ago. A claimed head that no signed block proves within 2 s stops counting.

## Measured

The simulation compares each node's bound with the true commit times at every tick of every scenario; none was
understated. The largest bound at any replica, at 5% loss:

| Case | Largest bound |
|---|---|
| 48 idle replicas in six regions | 697 ms |
| 900 replicas under load, 30 s | 943 ms |
| The same at 20% loss, 5 s | 1,140 ms |
| All entries of a region die | 1,324 ms |

True staleness in the second row was at most 175 ms. The rest is the confirmation interval, one probe interval for each
hop, and whole round trips where the data needed half. A `max_staleness` below one second will therefore refuse some reads
in distant regions.

## Not covered

A peer with valid credentials can understate its bound; preventing that needs the leader to sign every replica's nonce.
Go's monotonic clock stops during suspend, which at first hid that time from the bound; see [design-review.md](design-review.md).

## NTP slewing

The margin of 0.1% assumed ntpd's 500 ppm. Linux lets a daemon change the monotonic clock's rate by 10%, and chrony's default
`maxslewrate` is 83,333 ppm. While it corrects a clock that is ahead, an hour's outage would be reported as 55 minutes.

| Option | Verdict |
|---|---|
| A margin of 12.5% | One constant, but an hour reads as 67 minutes on every host, and the margin compounds at each hop |
| Read `CLOCK_MONOTONIC_RAW` for each read | A system call on the read path |
| Compare the two clocks every 100 ms, and add what Go's has lost | Chosen. The margin grows by at most 13.5 ms for each hop. |

Gains are not subtracted, or a clock that first ran fast would hide a later loss. The test drives the clock at 110%, 90% and
100%. No real daemon was run, because that would slew the whole machine.

## An estimate after a start

With `serve-stale-on-start` and `max-staleness: 24h`, a site that restarted while cut off refused every read, because its bound
was unknown. No bound survives a restart: only the wall clock runs while the node is down. The node therefore stores, every 10 s
and at a stop, the wall time at which its state was last confirmed, and reports the difference as an estimate. Its own
`max-staleness` accepts that. A client's `max_staleness` does not, since it is promised never to be understated.

The time of the last block would need no file, but it comes from the leader's clock, so a constant offset between two hosts
would enter the estimate. It is the fallback for data of the first release. A negative difference, as on a host that boots
without a hardware clock, gives no estimate.
