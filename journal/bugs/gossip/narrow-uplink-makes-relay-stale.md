# A site with a narrow uplink fell behind for good

**Found by** an independent tester (a model), who saw it once. It repeated on real processes: ten sites in one region at 700 keys a second, two of them with an uplink of 500 kbit/s,
a queue of 1,000 packets, and no `uplink-mbit`. After 40 s both were 40 s stale and 31 s behind. With no limit on the others' links, those stayed within 0.2 s.

**Cause.** A new replica relays, at ten times what such an uplink carries. It notices a queue only through its probes' round trips, and by then the queue held many seconds of shards.
Its probes waited there, so it got no confirmation, and its subscriptions expired. It did not recover, probably because its retries kept the queue full.

**Fix.** The reply to a probe shows that the shards before it have left. A replica now has at most half a second of shards unconfirmed, at the highest rate so proven, and 32 KiB at first.
The short queue that remains makes it a leaf. With a second and 64 KiB, the real sites peaked at 2.5 s and then stayed under 0.5 s, but 6 of 12 simulated seeds passed 3 s. With the final values the worst of 24 was 2.3 s.

**Cost.** The first large block after a start can wait one or two probes, of 100 ms each, at each relay.

**Test.** `TestRelayWithNarrowUplinkStaysFresh` gave a staleness of 15.8 s at 9de40e7.

**Later.** An uplink that narrows while the replica relays was [another bug](uplink-collapse-makes-relay-stale.md).
