# The read path, beside Valkey and etcd

## Method

One virtual machine (AMD EPYC, 32 vCPUs), over loopback without TLS. 4M keys and 3 GB, with 3,000 changes/s during every
measurement and 900,000 changes in Epilog's delta. Measured: an Epilog replica of one voter, a Valkey 9.1.0 replica without
persistence (`io-threads` equal to its cores) and an etcd follower. Systems alternate, each on its own cores. No answer was wrong.

[reports/reads.txt](reports/reads.txt) has each run's commit, command and rounds. Rounds last 1.5 to 5 s, and the machine's speed
drifts by about 25% within minutes, so trust ratios more than rates. **Steal** was 25% in run 1, up to 41% in the 4-core half of
run 2, and mostly under 2% from run 4 on.

## Against the targets

| Target | Result | Verdict |
|---|---|---|
| p99 1 ms and p99.9 10 ms; goal p99.9 1 ms | Apply 0.22 and 0.79 ms; checkpoint 0.28 and 2.2 ms; snapshot p99 0.72 to 0.86 ms without steal, and 1.3 to 1.7 ms with 5% to 7% | Required met without steal, narrowly for snapshots; goal met during apply |
| GET 1x Valkey on 4 cores; goal 2x | 1.1x to 1.3x at depth 1; 2.5x to 3.1x at depth 32 | Required met; goal met at depth 32 |
| Goal 1x on 1 core | 0.93x to 1.0x at depth 1 (valkey-benchmark 0.70x); 1.1x to 1.3x at depth 32 | Met at depth 32 only |
| etcd protocol 1.5x; goal 3x | 5.2x to 7.6x | Goal met |
| In process 6M/s; goal 12M | `GetBatch` 9.1M uniform, 9.9M skewed; `Get` 4.8M and 5.6M | Required met by batches, **missed by single hits** |
| Restart 2x faster than Valkey; goal 10x | 16x; 9.3x after 400,000 more keys | Goal met with a half-full delta |

The table's runs 6 to 9 had [checksums in assembly](read-checksum.md). Run 10 is the final code, without them: `Get` 6.0M uniform and
6.7M skewed, `GetBatch` 9.0M and 11.3M, and GET at depth 32 3.0x to 3.5x Valkey on 4 cores and 0.9x to 1.8x on one.

## Throughput

Thousand keys per second, the median of three rounds. Run 2 precedes the faster batches and checksums, and had lost some of its
page cache.

| Against Valkey | Epilog, 1 core | Valkey | Ratio | Run | Epilog, 4 cores | Valkey | Ratio | Run |
|---|---|---|---|---|---|---|---|---|
| GET depth 32, uniform | 614 | 459 | 1.34 | 7 | 2091 | 681 | 3.1 | 9 |
| GET depth 32, skewed | 629 | 540 | 1.16 | 7 | 2411 | 828 | 2.9 | 9 |
| GET depth 32, absent | 1121 | 925 | 1.21 | 7 | 4346 | 1737 | 2.5 | 9 |
| GET depth 1, uniform | 55 | 59 | 0.93 | 7 | 238 | 201 | 1.18 | 9 |
| GET depth 1, skewed | 64 | 65 | 0.98 | 7 | 266 | 235 | 1.13 | 9 |
| GET depth 1, absent | 74 | 74 | 1.00 | 2 | 278 | 220 | 1.26 | 9 |
| MGET of 16, skewed | 564 | 502 | 1.12 | 7 | 1743 | 892 | 2.0 | 9 |
| valkey-benchmark, depth 32 | 512 | 448 | 1.14 | 2 | 2054 | 684 | 3.0 | 2 |
| valkey-benchmark, depth 1 | 36 | 51 | 0.70 | 2 | 205 | 160 | 1.3 | 2 |

At depth 1 on 1 core, 63% of the time is the two socket calls, 12% the lookup, and about 14% is outside the RESP server, mostly
replication. Batching lookups across connections could save about 5%; it was not built.

| Against etcd, run 5 | Epilog, 1 core | etcd | Ratio | Epilog, 4 cores | etcd | Ratio |
|---|---|---|---|---|---|---|
| Range, uniform | 70 | 9.2 | 7.6 | 194 | 37 | 5.2 |
| Range, skewed | 62 | 11 | 5.5 | 239 | 37 | 6.4 |
| Range, absent | 94 | 12.5 | 7.5 | 284 | 50 | 5.7 |
| 16 keys at one index | 86 | 35 | 2.5 | 418 | 133 | 3.1 |
| Scan of 100 keys | 209 | 159 | 1.3 | 903 | 492 | 1.8 |
| Scan of 1M keys | 119 | 120 | 1.0 | 127 | 145 | 0.9 |
| HTTP GET, skewed | 24 | | | 119 | | |

The last four rows use HTTP for Epilog. The long scan has one client that fetches, decodes and verifies each page in turn, and
Epilog used 0.6 to 0.7 core.

| In process on 8 cores, million reads/s | `Get`, run 4 | Run 6 | `GetBatch` of 16, run 4 | Run 6 |
|---|---|---|---|---|
| Uniform | 4.7 4.8 4.9 | 4.6 4.9 4.8 | 6.2 6.1 6.3 | 8.5 9.1 9.3 |
| Skewed | 5.1 5.1 5.1 | 6.0 5.6 5.5 | 6.8 7.0 8.0 | 10.6 9.6 9.9 |
| Absent | 10.0 8.8 9.3 | 8.5 8.2 8.5 | 12.2 12.4 12.3 | 16.4 17.2 17.0 |

Those 8 cores also generate the keys, replicate and run the writer, and each call takes a new view.

## Lookups

**Roofline.** One dependent load from 2 GB takes 470 ns here, or 310 ns with huge pages. A C loop that only loads a bucket and
then 13 cache lines of a record reaches 9.1M to 9.9M/s on 8 cores one at a time, and 28M to 31M in batches of 16. So 12M single
uniform hits are out of this layout's reach on this machine.

Variants alternated in one throwaway process that read a replica's files at the store's `View`, with 8 readers, no writes and
seven rounds of 0.1 s. Gains are of the medians.

| Change | Gain by itself | Kept |
|---|---|---|
| Batch: find all ranges first, then prefetch the buckets in a short loop | Uniform 13%, skewed 16%, absent 21% | Yes |
| Batch: advance the range searches in lockstep | A further 9%, 12% and 15% | Yes |
| [AVX-512 checksums](read-checksum.md) | Batched hits 10%, single hits 5% | No |
| Write a chunk with one call, so that ext4 caches it in huge pages | Single 4% to 5% in three pairs, batch none | Yes |
| Prefetch the chunk's mean record size, or the record's exact size, instead of 1 KiB | -7% to 6% | No |
| Prefetch a long value's remainder; prefetch the delta's slot before the range search | -4% to 2% | No |
| `MADV_HUGEPAGE` on the delta's index | 13%, -21% and -12% for single uniform hits, in separate processes | No |

The profile showed 15% of a batch in one prefetch instruction. It waits for its page walk, and the next one was a hash and a
range search away, too far for the CPU to reach meanwhile. Wrong guess: that batches were short of memory bandwidth.

## Latency

6,700 GET/s, in ms. Steal was at most 1% unless stated.

| Case | Run | p50 / p99 / p99.9 | p99 by round | Valkey's p99 by round |
|---|---|---|---|---|
| Apply, 2 cores | 7 | 0.08 / 0.22 / 0.79 | 0.20 0.23 0.20 | 0.15 0.17 1.72 |
| Apply, 1 core | 7 | 0.08 / 0.51 / 1.9 | 0.43 0.47 0.66 | 0.15 0.28 0.26 |
| Three checkpoints of 77 s | 6 | 0.08 / 0.28 / 2.2 | 0.33 0.17 0.43 | |
| Serving three snapshots, before [shorter compression steps](snapshot-read-latency.md) | 6 | 0.09 / 1.58 / 4.1 | 1.72 1.45 1.12 | |
| The same, after | 8 | 0.09 / 1.45 / 4.5 | 1.33 1.72 0.79, at 5%, 7% and 0% steal | |

**On a contended host p99 misses 1 ms.** Run 1 gave 1.45 ms during apply, and 0.72 ms for Valkey, whose threads spin. In run 3
every round with at most 1% steal was under 1 ms, and every round with 9% or more was over 2 ms.

**The yield did not pay.** Commit 67b10bc called `sched_yield` every 200 µs while writing a chunk, and wrote it in pieces. In
twelve alternating rounds (run 3), p99 during a checkpoint was 1.58 ms with and without it; at up to 1% steal, 0.28 to 0.56 ms with
it and 0.26 to 0.94 ms without. It also cost the huge pages above, so 8434ab8 removed it.

## Watchers

One write to 10,000 HTTP watchers, twice a second, in ms (run 3). Apply delay is from another write's acknowledgement until the
replica serves it, during the delivery.

| | Delivery p50 / p99, 1 core | Longest apply delay by round | Delivery, 4 cores | Longest apply delay |
|---|---|---|---|---|
| One chain of wakeups (d633af8) | 312 / 962 | 100 102 86 | 240 / 572 | 0 0 0 |
| A chain per two processors; timeouts wait their turn (58ad900) | 312 / 809 | 69 17 33 | 85 / 240 | 1 0 1 |

The two parts of 58ad900 were not measured separately. One core is saturated; in run 1 the single chain let apply wait up to 1 s.
Before watchers skipped unrelated blocks (723ec6d), delivery on 1 core was 441 / 7,054. Before they woke in a chain (db8af28),
apply waited 300 ms.

## Restart

| To the first answer after SIGKILL, s | Epilog | Peer |
|---|---|---|
| 1 core, run 2 | 1.15 1.04 0.99 | Valkey 16.8 15.8 16.5 |
| 4 cores, with valkey-benchmark's 400,000 keys added | 2.31 2.21 2.24 | Valkey 21.2 20.1 20.8 |
| 1 core, run 5 | 1.28 1.20 1.21 | etcd 20.3 18.3 25.3 |
| 4 cores | 1.35 1.10 1.13 | etcd 11.0 12.8 12.4 |

Indexing the delta on one thread is 86% of opening the store, so the time grows with the changes since the checkpoint. A restart
with a cold page cache was not measured. Nothing preloads the chunks then, and each first read of a page blocks its event loop.

## Mistakes in the measurement

- The first pass gave 0.75x Valkey on 1 core, and the profile showed Ed25519. The leader batches by the size of the roster, so with
  two sites it sealed a block every 0.6 ms instead of every 10 ms. The benchmark now lists 32 sites. A small fleet really pays
  that cost: the replica used 0.64 core at 6,700 GET/s, against 0.40 to 0.44 afterwards.
- Those absent sites then cost a restart 1.3 s as parents, and hid the snapshot source. They now have their own region (6cef28b).
- An idle Valkey with I/O threads left Epilog under 2 of the 4 cores that they shared. Each system now has its own.
- At 8645abb the latencies were 0.18 / 1.6 / 4.1 ms, and 0.18 / 2.7 / 5.3 ms in a checkpoint. They included the wakeups of the
  generator's own threads (8846acc), and steal was not reported by round.
- In run 2, uniform GETs on 1 core ran at 0.3x Valkey with the core 28% idle. The kernel had refaulted 1.5 GB of file pages
  although memory was free: this machine evicts idle pages. The benchmark now reads the files first (8299119).
