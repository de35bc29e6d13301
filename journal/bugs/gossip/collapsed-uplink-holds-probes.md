# An uplink that collapsed into a deep queue made its site stale once

**Found by** a developer (a model): the guarantees excused it, with no known issue or test. It is what remained of [an earlier bug](uplink-collapse-makes-relay-stale.md).

**How it showed.** In the simulator, a relay's uplink drops to a low rate with a queue of a minute. The table has the worst of 30 runs, with groups of 5 to 40 and up to 5% loss.

| Uplink | Rated load: staleness | Latency of a commit | Four times that load: staleness | Latency |
|---|---|---|---|---|
| 500 kbit/s | 2.6 s | 1.0 s | 5.3 s | 2.5 s |
| 250 kbit/s | 5.3 s | 2.9 s | 11.9 s | 2.6 s |
| 128 kbit/s | 12.6 s | 3.3 s | 20.4 s | 10.7 s |

**Attempt.** A window of 16 KiB while a reply is overdue, in place of 80 KiB, helped small groups at the rated load. It changed little in groups of 40 or at the higher load, where the worst run still had 20.2 s.

**Cause.** A relay sends the shards of at least one round trip before any signal can return, and cannot take them back. Its probes and pulls wait behind them. An earlier version of this entry concluded
that no fix exists. But the push still arrives, and nothing that the site needs requires a request.

**Fix.** Each step was added to the previous ones. The table has the highest staleness at 128 kbit/s and the rated load, without loss and with 5%, over 6 or 10 simulated runs.

| Step | Group of 10 | Group of 40 |
|---|---|---|
| Before | 6.8 s | 14.7 s |
| Parents send a child that has missed a probe signed confirmations without being asked | 2.4 s | 14.1 s |
| The child takes them from any peer, and paces its own replies while its uplink is blocked | 0.7 s | 10.4 s |
| A reply that such a confirmation has overtaken no longer counts as a backlog, which made the site change all its parents | 2.2 s | 11.6 s |
| Parents keep the subscription while its datagrams still arrive | 2.2 s | 2.2 s |
| They send it more parity, since it cannot pull | 0.7 s | 0.8 s |

Without the fourth row, and before the last, most runs in groups of 20 and 40 had over 2 s, and two of 20 had over 3 s. With all steps, the worst of 60 runs at 64 and 128 kbit/s had 2.2 s.

**Cost.** A dead child gets 25 more datagrams from each parent, and more parity until its subscription ends. The previous release ignores an unsolicited reply, and sends none.

**Left.** A block whose loss exceeds the parity still waits for the queue. Neither real processes nor four times the rated load were measured with the fix.

**Tests.** `TestRelayStaysFreshWhenItsUplinkAlmostStops` covers the whole time from the collapse again, and replaces the test that discarded the first 12 s.
`TestUnsolicitedReplyCountsOnlyWithTheTimeOfItsProof` covers replays and forgeries.
