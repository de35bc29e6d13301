# Deciding whether a site is cut off

## Problem

`/readyz?max_lag` must fail at a node that reaches neither a voter nor a majority of the sites, and must pass in an outage of the voters.
The first version took SWIM's liveness for reachability. A site alone failed after 3 s, by a separate rule for silence. Sites that were cut
off together kept answering each other, and passed until they had declared the rest dead: in a simulation after 5 minutes for 2 of 8 nodes,
12 for 2 of 20, and 25 for 10 of 100. They served old rules meanwhile.

## Options

Only the last was built. The figures of the others are arithmetic, for a fleet in which a fifth of the sites are unreachable.

| Option | Why not |
|---|---|
| Shorter SWIM timeouts | A node still probes one peer at a time, and loss would cause false deaths everywhere. |
| Every node probes the voters throughout an outage | A handshake repeats its hello 8 times a second. With 10,000 sites, a returning voter would get 80,000 packets a second, and need 5.6 s for the handshakes. |
| A new sample in each interval | Each probe needs a handshake, and every interval is another chance of a wrong answer. |
| A fixed sample of 31 | It lacks a majority at about 1 node in 10,000. |
| A fixed sample of 64, all probed every 2 s | 32 calls a second, and 13 handshakes that never end. |
| A fixed sample of 64, counted in order until the margin is 12, with the voters last | Chosen |

## The design

The probe is the call for the instance ID, which every release answers. An answer counts for 10 s. A node repeats only the probes that
sufficed last time, every 2 s. When its evidence is 3.5 s old it tries 16 sites, at 5 s 40, and at 6.5 s all 64 and the voters. So a short
election causes no probe, and neither does a node that has not caught up, or one that is behind but keeps hearing of new blocks.
A node that is disconnected tries four silent peers at a time, so it may need a minute to find a single voter that has no leader.

A site that was not probed counts as silent. The decision therefore only grows with the set of answers, and needs no rounds.
Up to 64 sites the margin is not used, and the majority is exact.

## Error rates

These are exact for a random walk of 64 steps that passes at +12 or with a positive end, which is the limit for a very large fleet.
Each node draws once in its process's life. Loss hardly adds to them, because the transport retransmits.

| Share of the sites on the other side | A node of the majority fails | A node of a minority of that share passes |
|---|---|---|
| 10% | 7e-16 | 4e-12 |
| 20% | 8e-8 | 8e-8 |
| 30% | 6e-4 | 3e-4 |
| 40% | 7% | 4% |

With 10,000 sites and a fifth unreachable, about one outage of the voters in 1,200 fails one healthy site. No bounded sample can decide a nearly even split.

## The verdicts of peers

That left 4% of a minority of 40% serving old rules. A larger sample costs traffic: one in a million needs over 500 sites. An exact count
needs a bitmap of the fleet in every answer, with ages. Pooling the peers' counts needs rules for stale and unfinished probes, and a mistake there fails healthy sites.

Instead each answer says whether the responder's own sample finds it cut off, and a node fails if most of its recent answers say so. The samples are independent, and a
misled node has at least 12 answers. Six or more of 12 are misled too with a probability of 3e-6, so the product is about 1e-7. That is arithmetic. In the simulation of 200 of 500 sites,
some samples mislead and no node passes. It adds no packet. The verdicts can only fail a node, so the rate at which a healthy one fails is almost unchanged.

## Measurements

The simulation in `monitor_test.go` ran for 1,000 nodes, a minute each, with no voter, a fifth of the sites unreachable, a round trip of
300 ms, and a tenth of the probes a second late. No node failed. It models calls, not packets.

| Sites | Probes a second | Peers tried | Probes of voters, for each node in all |
|---|---|---|---|
| 900 | 7.0 | 37 | 0.16 |
| 10,000 | 7.0 | 38 | 0.23 |

With 32 sites in the second stage instead of 40, 200 nodes tried 34 peers each, and probed voters 0.5 to 0.57 times.

In one run of real processes, with 3 dead voters and 7 of 8 sites, no check failed in 30 s, which included the reload of two sites. Those two
failed 9.3 s after they were cut off together. No large fleet of real processes was measured.

## Wrong guesses

- The rule for silence first stayed outside the monitor, and stopped the probes. But gossip can get no reply for 3 s while a peer is
  reachable, when it is trying peers that are down. Silence now starts the probes early, and an answer to one ends it.
- The first two versions of the process test proved nothing. One was satisfied by the rule for silence. The other had five nodes, few
  enough for SWIM to finish within the test's timeout.
