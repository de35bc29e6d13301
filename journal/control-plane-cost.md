# What a large roster costs each node

## Problem

With 10,000 stub members an idle voter took 0.33 cores and a replica 0.029. Each roster change cost every node 130 ms, and half of 40 concurrent enrolments failed.
A started node gossiped for over half an hour. `epilog-bench members` repeats those measurements, and profiles of it found the causes.

## Changes

The shares are those of profiles before the change, on a busy machine.

| Cause | Share | Change |
|---|---|---|
| Each site asked two voters for their whole status, and each answer counted all members | A voter: 0.33 cores, and 0.15 with an empty call | The table keeps its counts. A contact is one datagram each way, with a call only if that is lost. |
| The roster was scanned each second for a change | 17% of an idle replica | The store already marks each change of a site. One shared list decodes only the changed records. |
| Gossip's statistics searched all peers for a parent's region, ten times a second | 16% | The result is cached. |
| All addresses were parsed each second | 9% | They are parsed once for each roster. |
| The missing peers were listed every 2 s | 8% | The list is kept until a member changes. |
| `fmt.Sscanf` on `/proc/stat` | 21% of what remained | `strconv` |
| About 150 wake-ups a second | Nearly all that is left | Periodic tasks tick at multiples of their interval, and so together. In two pairs of runs with 11 nodes, 0.0147 and 0.0120 cores became 0.0107 and 0.0113. |
| An enrolment was conditional on the whole table | 52 of 100 failed, in 41 s | It is conditional on the records that it reads: none failed, in 0.1 to 0.2 s. |

A roster change is incremental only in its decoding. The node still scans the records, and gossip and catch-up still get whole lists of peers.
Differences for those would need a second way to build each of their structures.

## SWIM at a start

memberlist gossips each member that is new to the local node, so a started node announced the whole fleet.

| Option | Why not |
|---|---|
| Our own SWIM, in which the roster supplies the members and only exceptions are gossiped | It is the best design, and could run in the deterministic simulator. But it would need memberlist's protocol as well for a rolling upgrade. |
| Drop old announcements from outgoing packets | The queue still drains at the same rate, and news of failures waits behind it. |
| Empty or prune the queue | That drops suspicions, deaths and the node's own refutation. Pruning drops them first, because they are the shortest. |
| Take the announcements of a mass join out of the queue | Chosen. It reads one private field by reflection, which a test guards. |

Without those announcements, a cold start of 100 nodes that know only two seeds left a node one member short for over a minute. So a node compares tables at short intervals after a
mass join. The periodic exchange of whole tables became a comparison of digests, since it was the other traffic that grew with the fleet.

## The simulation

The deterministic simulator cannot run memberlist, and a model of SWIM would only have confirmed its own assumptions. `epilog-bench simulate-control` runs the production code in
Go's virtual time instead. The price is 30 minutes and 30 GB for 5,000 sites, half of the time for the cryptography of handshakes, and runs that do not repeat exactly.

The first quick test compared 110 with 220 sites, and got factors of 1.16 and 1.46 in two runs. Small fleets reuse their sessions, so their traffic does grow, until nearly each
packet of SWIM needs a handshake. The quick test now checks one small fleet for elections and false deaths.

## 400 replicas on eight cores

They do not settle. Each process gets 0.02 cores, and this machine was busy beside them.

| Run | All ready after | Then |
|---|---|---|
| All nodes on eight cores | 58 s | The voters need more than their share, and reached term 11. |
| The voters on one core, the replicas on seven | 120 s; 192 s | No election in the first 75 s, which were watched. The cores stayed full, and SWIM kept declaring a few members dead until the runs were stopped. |

In a profile of one replica, gossip's packets took about half of the time and handshakes a sixth. The next step is gossip's idle traffic: 25 packets and 20 ticks a second, even among 11 nodes.

A wrong guess on the way: a node that no longer needs the roster to find its relays can contact them at once, and retry each second. On three cores, 10,000 empty stubs then kept the voters
overloaded with handshakes for minutes. A node now waits for its first state.
