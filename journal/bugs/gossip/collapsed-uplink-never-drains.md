# A site's own retries kept its collapsed uplink full

**Found by** an independent tester (a model), on real processes. [The earlier fix](collapsed-uplink-holds-probes.md) had been simulated for 17 s only.

**How it showed.** Behind 128 kbit/s and a deep queue, a site stayed fresh for 8 to 15 s, and then applied nothing.

**Cause.** Its probes, replies and pulls, and a new window of shards after each late reply, exceeded the link. The queue grew until its subscriptions lapsed, and no handshake could pass.

**Fix.** An unsolicited confirmation that is 1.5 s newer than the last answered probe shows that the uplink has collapsed. The site then sends no shards, and four probes, replies and pulls a second, beside its renewals.
That ends with a timely reply, or 4 s after the last such confirmation. For a minute, its window of shards then starts from 2 KiB.

**Wrong guesses.** Ending the pacing at a queue of 1.5 s let the late replies count as a backlog, and the site dropped all its parents. With the usual first window of 32 KiB, it refilled the queue at once.

**Cost.** After a partition, the pacing can apply until the first timely reply, and the relay's window needs a few probes to grow again.

**Left.** [A narrower uplink](../open/uplink-below-128-kbit-makes-site-stale.md) still fails.

**Test.** `TestRelayDrainsItsCollapsedUplink`.
