# One blocked port at the leader made every site stale

**Found by** an independent tester (a model).

**How it showed.** With inbound packets to the leader's gossip port dropped, writes committed and spread, but every site's staleness grew without limit. Those
with `max-staleness` refused reads.

**Cause.** Confirmations left the leader only in replies to gossip probes.

**Fix.** A voter that is over 1 s stale asks the leader for a read barrier over the consensus port, as a linearizable read does. It dates the answer from when
it asked, and its gossip passes that on. No message is new, so it works with a leader of the previous release.

**Rejected.** Making such a leader resign. Gossip must never cause an election.

**Cost.** None without the fault. With it, sites report up to about 1.5 s of staleness.

**Test.** `TestVotersStayFreshWithoutTheLeadersGossip`.
