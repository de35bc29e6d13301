# Followers detect commits themselves

## Problem

At 1,009 replicas the median was 259 ms: 71 to commit, 110 to reach singapore and 72 inside the region. We had treated the
first two, 170 ms at best, as physics. They are only physics if a block must leave from the leader after the leader knows.

A block is committed when a majority has synced it in its own term. With the leader in us-east, a us-west voter could know
that after 40 ms: its own sync at 30, and its neighbor's acknowledgement 10 later. Singapore is 85 ms from there.

| Milliseconds after the proposal | Leader's commit index | Shared acknowledgements |
|---|---|---|
| Voters know: us-east, us-west, europe | 60, 90, 100 | 60, 40, 50 |
| Earliest arrival: south-america, japan, singapore | 120, 140, 170 | 120, 90, 125 |

## Options

| Option | Verdict |
|---|---|
| Push the block before it commits, and a commit notice after | No gain: the notice takes the same path as the block did |
| Entries collect signed acknowledgements themselves | About 115 ms, but three signature checks per block and the voter set in every replica's trust decision. Not built |
| Feed Raft a synthetic heartbeat with the deduced commit index | It makes the library answer a message that nobody sent. Not built |
| **Report the block early and leave Raft's state alone** | Built. A store may already be ahead of its Raft log, through gossip |

The safety argument is a simulation: a follower that holds the acknowledgements of a majority is in the state of a leader
that received them, committed and then crashed. It needs the leader's quorum, so it stops at an unapplied member change.

**The trap is ReadIndex.** The leader's commit index no longer covers everything that is visible, so a linearizable read or
a staleness bound could omit a block that a replica already serves. A read round now also waits for the last block proposed
before it, which was sent earlier than the round's heartbeat and normally costs nothing. Removing that wait, or the stop at
a member change, each fails its test in `earlycommit_test.go`. 600 seeds of the consensus faults and 3,000 of the whole
simulator passed.

Gossip used to predict a voter's delay as half its round trip to the leader. That is now wrong in sign, and the true spread is
20 ms, so every voter reports zero and children measure the rest as lateness.

## Result

67 replicas, six to a 3-core virtual machine in japan and singapore, 5% loss, 400,000 keys, 50 s without faults. One run
each, in this order, on the same hosts.

| | p50 | p99 | Maximum | Commit p50 | Replica cores | Packets/s | Bytes per log byte |
|---|---|---|---|---|---|---|---|
| Before (349a836) | 226 | 278 | 350 | 74 | 0.143 | 901 | 1.68 |
| Shared acknowledgements | 179 | 227 | 292 | 75 | 0.136 | 902 | 1.68 |
| Also a block every 20 ms instead of 10 | 185 | 216 | 246 | 79 | 0.102 | 718 | 1.48 |

In the overlay simulator with 900 replicas, p50 / p99 from the proposal fell from 208 / 231 to 159 / 181 ms. The busiest
voter's egress fell from 17 times the log to 9, because regions no longer all prefer the leader's. Repairs rose from 0.045% to
0.18% of blocks; the likely cause is japan, whose fifth stripe now arrives 50 ms after the other four.

**A wrong guess.** [replica-cpu.md](replica-cpu.md) rejected 20 ms blocks without trying them, expecting 10 ms more at p99.
They cost 6 ms at the median and *lowered* p99 by 11, because the tail was CPU contention. A writer waits 4 ms longer. The
interval still grows with the roster, so a small fleet does not pay it.
