# The read path, beside Valkey and etcd

[reports/reads.txt](reports/reads.txt) has newer runs than those below.

## Method

Commit 8645abb on one virtual machine (AMD EPYC, 32 vCPUs), over loopback without TLS. 4M keys and 3 GB, with 3,000 changes/s
during every measurement. Epilog had 900,000 changes in its delta. Measured: an Epilog replica of one voter, a Valkey 9.1.0
replica without persistence (`io-threads` equal to its cores) and an etcd 3.7.4 follower. Systems alternate, each on its own
cores. No answer was wrong; docs/benchmarking.md says what is verified.

```sh
epilog-peers reads --duration 1s --systems epilog,valkey --cases 'restart|^get|mget|valkey'
epilog-peers reads --duration 1s --systems epilog,etcd --cores 4,1 --cases 'restart|range-[sa]|http|read16|scan100|watchers'
epilog-peers reads --duration 2s --cases 'embedded|latency'
```

**Rounds were short and the host was contended:** the vCPUs waited for it 156 s, 77 s and 9 s in all during these three runs, of
233 s, 218 s and 146 s. Trust ratios more than rates, and no difference under about 25%. The first command hit its time limit
before `mget16` and `valkey-benchmark` on 4 cores.

## Throughput

Thousand keys per second in three rounds. The ratio is of the medians.

| Against Valkey | Epilog, 1 core | Valkey | Ratio | Epilog, 4 cores | Valkey | Ratio |
|---|---|---|---|---|---|---|
| GET depth 32, uniform | 636 544 595 | 612 651 469 | 0.97 | 1945 1994 1829 | 874 692 810 | 2.4 |
| GET depth 32, skewed | 381 431 366 | 382 429 502 | 0.89 | 2262 2162 2171 | 789 727 852 | 2.8 |
| GET depth 32, absent | 795 671 814 | 629 779 777 | 1.02 | 3165 2874 2447 | 1230 1085 943 | 2.6 |
| GET depth 1, uniform | 52 49 54 | 52 54 51 | 1.00 | 237 246 245 | 212 241 247 | 1.02 |
| GET depth 1, skewed | 56 60 54 | 59 55 64 | 0.95 | 231 249 243 | 206 210 226 | 1.16 |
| GET depth 1, absent | 66 62 56 | 66 70 67 | 0.93 | 224 228 217 | 190 203 99 | 1.18 |
| MGET of 16, skewed | 334 345 299 | 435 464 436 | 0.77 | | | |
| valkey-benchmark, depth 32 | 713 713 768 | 665 624 624 | 1.14 | | | |
| valkey-benchmark, depth 1 | 59 56 62 | 62 67 62 | 0.94 | | | |

| Against etcd | Epilog, 1 core | etcd | Ratio | Epilog, 4 cores | etcd | Ratio |
|---|---|---|---|---|---|---|
| Range, skewed | 74 77 89 | 5.8 12 12 | 6.6 | 162 130 124 | 25 41 35 | 3.7 |
| Range, absent | 102 104 113 | 15 15 8.6 | 7.0 | 121 76 232 | 31 43 44 | 2.8 |
| 16 keys at one index | 100 78 83 | 38 37 27 | 2.2 | 277 305 299 | 88 76 108 | 3.4 |
| Scan of 100 keys | 194 236 260 | 59 265 103 | 2.3 | 862 368 706 | 253 254 287 | 2.8 |
| HTTP GET, skewed | 18 19 23 | | | 74 67 66 | | |

In the Range cases on 4 cores, Epilog used only 2.3 to 2.8 of them.

| In process, 8 cores | Million reads/s | One round at db670d5, on a quiet host |
|---|---|---|
| Skewed | 6.1 5.7 7.3 | 7.8 |
| Uniform | 5.9 5.5 5.2 | 6.4 |
| Absent | 10.7 9.2 9.0 | 12.7 |

Those 8 cores also generate the keys, replicate and run the writer, and each read takes a new view.

## Latency and restart

| Case | p50 / p99 / p99.9, ms |
|---|---|
| 6,700 GET/s on 2 cores, during apply | 0.18 / 1.6 / 4.1 |
| The same during a checkpoint of 64 s | 0.18 / 2.7 / 5.3 |
| One write to 10,000 HTTP watchers, twice a second, 4 cores | 85 / 312 / 371 |
| The same on 1 core, which it saturates | 441 / 7,054 / 8,389 |

Latency during snapshot serving is **not measured**. In that run (0.18 / 2.1 / 4.5) the voter served all but 6 MB. With the voter's
uplink limited to 60 Mbit/s and a tenth of the data, the voter still served everything, in 23 s. Before the roster had 30
absent sites, the replica did serve a small snapshot, so they probably keep the receiver from finding the one live replica.

| Restart to serving, s, one run | Epilog | Valkey | etcd |
|---|---|---|---|
| 1 core | 2.0, 2.2 | 10.0 | 20.7 |
| 4 cores | 2.9, 2.2 | 13.8 | 11.3 |

With a roster of only running sites, Epilog took 0.94 s (db670d5). A scan of 1M keys over HTTP took 7.4 s in that same run, with
one verifying client and the server at 0.8 of 4 cores; etcd was not measured.

## Against the targets

| Target | Result |
|---|---|
| GET 1x Valkey on 4 cores; goal 2x | Goal met at depth 32. Only the requirement at depth 1. |
| Goal 1x on 1 core | 0.9x to 1.0x |
| etcd protocol 1.5x; goal 3x | 2.8x to 7x |
| In process 6M/s; goal 12M | Borderline for hits: met on the quiet host, missed for uniform keys on the contended one |
| p99 1 ms, p99.9 10 ms | **p99 missed**; p99.9 met |
| Restart 2x faster than Valkey; goal 10x | 5x |

## Profile, and mistakes

- The first pass gave 0.75x Valkey on 1 core, and the profile showed Ed25519. The leader batches by the size of the roster, so with
  two sites it sealed a block every 0.6 ms instead of every 10 ms. The benchmark now lists 32 sites. A small fleet really pays
  that cost: the replica used 0.64 core at 6,700 GET/s, against 0.40 to 0.44 afterwards.
- An idle Valkey with I/O threads left Epilog under 2 of the 4 cores that they shared. Each system now has its own.
- At depth 32 on 1 core, 19% of the time was prefetch instructions waiting for memory, 8% the search for the key's chunk, and 7%
  checksums. That search now runs without branches over a contiguous array. Its gain was not measured by itself.
- The cause of the p99 is not isolated. The median is already 0.18 ms on this machine; Valkey's latency at the same rate
  (`--systems epilog,valkey --cases latency-apply`) would show how much of the tail is the machine's.
