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

At first they did not settle. Each process gets 0.02 cores, and this machine was busy beside them.

| Run | All ready after | Then |
|---|---|---|
| All nodes on eight cores | 58 s | The voters need more than their share, and reached term 11. |
| The voters on one core, the replicas on seven | 120 s; 192 s | No election in the first 75 s, which were watched. The cores stayed full, and SWIM kept declaring a few members dead until the runs were stopped. |

In a profile of one replica, gossip's packets took about half of the time and handshakes a sixth.

**Roofline.** Idle at 0.013 cores each, they need 5.2 of the seven cores. A start adds about 100 handshakes for each replica. So the cores suffice, but only if little is wasted while they are full.
Counters in 150 replicas on three cores, which is the same density, showed the waste.

| Cause | Change | Before | After |
|---|---|---|---|
| The handshaker alternated between one packet and one new dial, although a handshake takes up to a dozen packets | It empties its queue before each dial | Each second: 11.5 dials, 2.7 sessions, 185 packets | 4.8 dials, 6.3 sessions, 58 packets |
| A node stopped comparing tables after one peer that lacked the same member | The interval doubles instead | A member missing after 70 and 75 s | None after 57 and 70 s, with the first change too. In virtual time both take 8 s. |
| Each change of liveness ordered gossip's group again | Only a change of the peers does | 5.6% of a start | Not measured alone |
| Two periodic tasks listed and sorted the parents to read one counter | They read the counters | 3.6% of an idle replica | Not measured alone |
| Gossip's 20 ticks a second drifted against the other tasks' | They move toward those | 500 context switches a second; 0.0121 and 0.0129 cores | 410; 0.0107 twice, with the previous row |

| Run, once each | All ready after | Then |
|---|---|---|
| The voters on one core; without the last change | 35 s | Every node saw all members after 99 s. No election, no member left dead, and 5.5 cores. |
| All on eight cores; without the last change | 43 s | The cores were still full after 160 s, in term 13. |
| The same, with it | 44 s | The load fell to 5.3 cores after about 150 s, in term 13. One voter still missed 10 members 20 s later. |

A voter needs 0.064 cores there, and a full machine gives each process 0.02. So voters that share their cores with 400 replicas lose elections for as long as the start lasts.

With all changes, beside 10,000 stubs: a replica took 0.0110 cores and a voter 0.067, `wait` 0.45 to 0.49 s, and the first `status` 2.51, 0.80 and 0.79 s. The machine's load average was about 1,000.
Of an idle replica's time, Go's scheduler and monitor thread took 43% before the last change, and signatures 11%. Verifying fewer proofs would raise the reported staleness, so it was not tried.

A wrong guess on the way: a node that no longer needs the roster to find its relays can contact them at once, and retry each second. On three cores, 10,000 empty stubs then kept the voters
overloaded with handshakes for minutes. A node now waits for its first state.
