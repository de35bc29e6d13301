# An uplink below 128 kbit/s with a deep queue makes its site stale

**Found by** an independent tester (a model). It is what remains of [an earlier bug](../gossip/collapsed-uplink-never-drains.md).

**How it shows.** At 64 kbit/s the first queue drains in about 20 s, and the site stays fresh until then. In two of three simulated groups it was then 7 and 18 s stale within 20 s.

**Cause,** from a trace. Once the pacing ends, ordinary probes and replies exceed 8 kB/s. The site takes the delay for its own backlog and changes its parents.
A site without parents gets no unsolicited confirmation, so nothing paces it again.

**Attempts.** Holding the pacing for 4 s and restarting the window at 2 KiB fixed 128 kbit/s, but not this.

**Untried.** Bound all of a node's datagrams by the rate at which its queue drained, in the transport.
