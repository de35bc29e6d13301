# The push overlay

This tree was replaced by the [shard relay](shard-relay.md).

## Problem

A block must reach the last of 900 replicas about every 10 ms, at 5% loss. The farthest region is 110 ms from the
leader. Replicas apply in order and the figure is a maximum over 900 of them, so a repair rate of 10⁻⁵ per replica and
block already shows at p99. The budget is 1.7 bytes received per log byte, and about six sent by a relay.

Background read, as abstracts and excerpts only: SplitStream (Castro et al., SOSP 2003), where a failed node costs one
stripe; Solana's Turbine documentation, which layers nodes by a list that all of them must agree on; and summaries of
Plumtree (Leitão, Pereira and Rodrigues, 2007) for graft and prune.

## Method

Unless marked otherwise, figures are **simulated**: the production state machine, 5 voters and 900 replicas, 650 KB/s in
log-normal blocks every 10 ms, no CPU cost, instant catch-up. Times are from commit until the last replica has applied.
Each cell is one run of 5 s (500 blocks) with seed 1, so differences of 10 ms at p99 are noise. One replica is killed
each second, ten times the reference rate. Bytes include 60 bytes of headers per packet. Commands are in
[docs/gossip.md](../docs/design/gossip.md). Commit d73f0fa has the script that builds the other designs; cb86ce5 removes it.

## Options

p50 / p99 in ms, then bytes received per log byte:

| Loss | Five striped parents | One parent with parity, four children | Random push to three peers, and pull |
|---|---|---|---|
| 0% | 148 / 152, 1.36 | 149 / 555, 1.36 | 625 / 753, 4.45 |
| 1% | 148 / 161, 1.44 | 149 / 767, 1.42 | 624 / 787, 4.41 |
| 5% | 148 / 171, 1.70 | 145 / 730, 1.69 | 676 / 817, 4.23 |
| 20% | 146 / 171, 2.14 | 160 / 526, 2.13 | 1,088 / 1,896, 3.65 |
| 5% in bursts of 20 ms | 186 / 250, 1.76 | 253 / 646, 1.85 | 738 / 1,026, 4.26 |

One parent equals stripes at the median under random loss, but a dead relay stalls its subtree until it is detected.
Random push crosses oceans several times; it was not tuned, and always sent parity for 5% loss. Pull alone gave
1,256 / 1,498 ms at 5% loss (commit 7f48ea4). Stripes won.

With the reference rate of kills, three seeds gave p99 164, 171 and 171 ms and maxima of 175, 186 and 184 ms (30, 10 and
10 s). A replica received 1.61 payload bytes per log byte and sent 30 control datagrams a second. The busiest replica
sent 6.7 times the log, a little over the aim, and the busiest voter 17 times. The median is 115 ms to singapore through
a us-west voter, three local hops and 3 ms of serialization; p99 adds one local repair.

## What each mechanism gains

| Changed alone, at 5% loss | p50 / p99 | Other effect |
|---|---|---|
| Nothing | 148 / 171 | 4 hops, 1,032 datagrams/s per replica |
| Parity fixed at a quarter | 200 / 263 | 3.4% of blocks repaired instead of 0.045%; 1.39 bytes |
| No eviction by rank | 177 / 267 | 6 hops |
| No replacement of working parents | 188 / 218 | 7 hops |
| One pull instead of two | 149 / 162 | No gain here. Under bursts of loss, 211 / 342 against 186 / 250 |
| No extra parity for entries | 148 / 171 | Busiest voter 14 times instead of 17 |
| Shards of 584 bytes, failure probability 4·10⁻⁶ | 149 / 153 | 1,880 datagrams/s, 1.73 bytes |
| Blocks every 5 ms (no kills, commit 508f186) | 143 / 169 | 2.14 bytes, 1,415 datagrams/s |
| Blocks every 20 ms (no kills) | 152 / 174 | 1.48 bytes, 853 datagrams/s; batching adds up to 10 ms |

Half-size shards take 18 ms off p99 for 82% more packets. Packets are what costs CPU on small machines, so shards stay
full size. Extra parity for entries showed no gain in 500 blocks. It stays because by calculation up to 0.4% of blocks
would otherwise fail at one of the 18 entries, and a region with one replica has no local peer to repair from.

With 36 replicas, half are entries, and that parity put the fleet over its byte budget. Entries in regions of 4 to 13
replicas, which have a local peer to repair from and one hop left, now go without it. Over three runs of 40 s
(`Growth/36`), bytes fell from 1.86 to 1.68 and the busiest voter from 17 to 14 times the log; p99 went from 126 ms to
126-128 ms.

## Decided by reasoning, not built

- **Static rank instead of measured levels.** Levels that follow the parents count to infinity when entries die. A hash
  order is acyclic whatever each node knows, and a returning region forms its links before any block flows. The price:
  the same replicas always relay.
- **Entries stripe over three voters.** That costs 3 ms at the median (145 ms with one voter) and cuts the busiest
  voter's egress from 38 times the log to 17.
- **No relaying before verification.** It would spread one peer's wrong shard to a whole region. Small blocks keep the
  cost of store and forward low.
- **A stateless Cauchy code** on the library's SIMD kernels. Each child needs another parity count, and a relay only its
  own stripes. Decoding with a third of the shards missing took 6 µs for 6 shards and 192 µs for 64 (AMD EPYC).

## Growth

One second (100 blocks), without kills, 8 s after a cold start. The overlay is still improving then: 1,000 replicas had
4 hops and 149 / 161 ms after 32 s.

| Replicas | p50 / maximum | Hops | Datagrams/s per replica | Bytes per log byte | Busiest voter, times the log |
|---|---|---|---|---|---|
| 100 | 136 / 141 | 3 | 845 | 1.76 | 18.1 |
| 1,000 | 157 / 172 | 5 | 1,039 | 1.67 | 16.0 |
| 3,000 | 161 / 202 | 6 | 1,062 | 1.66 | 17.6 |
| 10,000 | 182 / 215 | 7 | 1,055 | 1.65 | 17.1 |

## Real processes

`epilog-bench local --replicas 60 --scenario fault-free:30s` at commit 8f0112f, once, on a 32-core host busy with other
work (round trips measured about 12 ms above the configured ones): the spread to singapore had p50 132 ms and p99
239 ms. The median replica measured 4.9% loss, received 1.63 bytes per log byte and used 0.12 core for the whole process.
`BenchmarkImport` carried 78 MB/s to each of five replicas over loopback on six cores.
