# Three leads about voters that led to no change

**A voter with a new IP address and no DNS advertises its cached address.** That is so, and it is the documented fallback: a host cannot tell that case from NAT.
On real processes the voter stayed current and forwarded writes, `status` named it as unreachable, and the other voters, which know it only by name, went on without it.
It took its new address without a restart once DNS answered.

**An election during a 120 MB write.** Eleven such imports ran with five voters and a site on three shared cores: one beside six busy loops, one with 100 ms added to each `fdatasync`, and four beside the simulator.
All committed. One, without an added fault, saw an election: the leader logged no reason before the higher term. Eight of the runs, which came later, logged each Raft tick that was over 150 ms late,
and had none. So the load by itself does not delay the leader's ticks, but the cause of that election is not known.

**`not_ready` from a voter that has just started after a vouch.** By reading: a node may forward a write before a leader has confirmed its own state, and refuses reads until then, as promised.
A script has to wait for `/readyz`.
