# Refusing an overload at its source

## Problem

The `overload` scenario offers ten times the admitted rate through eight nodes, and requires every write to commit or get
`overloaded` within 1 s. On a starved host [it failed](final-fault-check.md) with `outcome_unknown`.

With the cluster, its clients and the network emulator on two cores, 76 writes committed instead of about 820. Every excess write
travelled to the leader, 7 MB/s plus parity, only to be refused. That traffic shares the leader's path with Raft, so the leader
resigned over its degraded links every 3 s, and the traffic followed its successor. A full link should have the same effect.

We had suspected that admission accepts more than a starved leader can commit. It was not changed: the excess was in the network.

## Changes

1. A forwarded call ends when another leader is known, no longer when the node forgets the leader.
2. After the leader refuses a write, the node refuses that token's writes itself, for as long as the refused bytes take at
   64 KiB/s. Writes under half that size, and other tokens, still pass.
3. The same throttle applies while over 32 KiB of forwarded writes are late by a fifth of the new write's timeout. Without it
   the system had two stable states: once refusals arrived after the timeout, nothing started the throttle.

A congestion window on forwarded bytes was not built, because its slow start would delay the backlog after an election.

## Results

Unknown outcomes among 15,570 writes, from `taskset -c CORES epilog-bench faults overload --seed N`. Each row adds to the one
above. Other work shared the host, so runs differ widely; the first column's were at its busiest.

| | 2 cores, seed 1 | 2 cores, seeds 1-3 | 3 cores with 3 busy loops, seeds 1-2 |
|---|---|---|---|
| Before | 6,467 | 5, 0, 1,426 | 0, 813 |
| Change 1 | | 5,999, 0, 1,250 | 0, 179 |
| Change 2 | 3,006 | 185, 0, 0 | 0, 0 |
| Change 3 | **181** | 0, 0, 0 | 0, 0 |

Change 1 shows no gain here; `TestWriteOutlastsForgottenLeader` has the case that it fixes. Both the old and the new build passed
three runs on three cores, and two on six cores with 30 busy loops. The throttle costs 1% of the commits: 813 against 820.

**The scenario can still fail.** In the run with 181 unknown outcomes, writes took up to 0.7 s before the overload began. A write
that has been sent cannot get a definite answer if the host then stalls for its whole timeout.
