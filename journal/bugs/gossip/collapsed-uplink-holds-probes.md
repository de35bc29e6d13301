# An uplink that collapses into a deep queue makes its site stale once (open)

**Found by** a developer (a model): the guarantees excused it, with no known issue or test. It is what remained of [an earlier bug](uplink-collapse-makes-relay-stale.md).

**How it shows.** In the simulator, a relay's uplink drops to a low rate with a queue of a minute. The table has the worst of 30 runs, with groups of 5 to 40 and up to 5% loss.

| Uplink | Rated load: staleness | Latency of a commit | Four times that load: staleness | Latency |
|---|---|---|---|---|
| 500 kbit/s | 2.6 s | 1.0 s | 5.3 s | 2.5 s |
| 250 kbit/s | 5.3 s | 2.9 s | 11.9 s | 2.6 s |
| 128 kbit/s | 12.6 s | 3.3 s | 20.4 s | 10.7 s |

**Attempt.** A window of 16 KiB while a reply is overdue, in place of 80 KiB, helped small groups at the rated load. It changed little in groups of 40 or at the higher load, where the worst run still had 20.2 s.

**Why no fix exists.** A relay sends the shards of at least one round trip before any signal can return, and cannot take them back. For any such amount there is a rate at which it takes
over 3 s to leave the queue. Until then no probe and no pull arrives anywhere, so the site is cut off in one direction. It cannot ask for a lost block, and its staleness counts from its last answered probe.
Only a site that relays nothing avoids that, which a low `uplink-mbit` selects.

**Test.** `TestRelayStaysFreshWhenItsUplinkAlmostStops` is expected to fail. It also requires the site to recover.
