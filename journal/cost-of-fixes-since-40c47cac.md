# What the fixes since 40c47cac cost

Several fixes touch the busy paths: a deadline on each write, quotas of policies, time slices in long reads, a checksum of each staged fragment, and the voters' polls of their disks.
They were timed together, so no figure belongs to one fix.

**Method.** Commits 40c47cac and 78165254 ran alternately, three times each, on an otherwise idle 32-core virtual machine:

    bin/epilog-bench local --scenario steady:20s
    go test -run '^$' -bench 'Benchmark(QuickRead|Read|Range|Put)$' -benchtime 500ms -cpu 2 ./internal/...
    bin/epilog-bench throughput --duration 8s

| Median (range) | 40c47cac | 78165254 |
|---|---|---|
| Publish-to-fleet p50, ms | 153.5 (153.4 to 154.7) | 153.5 (153.4 to 155.4) |
| Its p99, ms | 167.6 (165.4 to 177.6) | 166.4 (166.1 to 170.7) |
| A replica's cores without reads | 0.081 (0.080 to 0.102) | 0.083 (0.082 to 0.088) |
| With reads | 0.247 (0.247 to 0.275) | 0.253 (0.253 to 0.275) |
| A voter's cores | 0.232 (0.222 to 0.258) | 0.235 (0.235 to 0.264) |
| A voter's packets a second | 1,899 (1,881 to 1,902) | 1,948 (1,944 to 1,958) |
| Durable writes a second | 45,382 (38,747 to 47,557) | 39,324 (36,924 to 44,196) |
| `BenchmarkPut`, µs | 16.0 (13.8 to 16.1) | 14.4 (14.1 to 14.5) |
| `BenchmarkRead/token`, ns | 110 (110 to 111) | 109 (108 to 111) |
| `BenchmarkQuickRead/get`, µs | 4.3 (4.0 to 5.7) | 4.5 (4.1 to 4.8) |
| `BenchmarkQuickRead/token-get`, µs | 4.4 (4.4 to 4.9) | 5.1 (4.7 to 6.7) |
| etcd's `BenchmarkRange`, µs | 35.6 (29.3 to 39.0) | 35.9 (33.2 to 42.9) |

Latency and a replica's CPU did not change measurably. A voter receives 2.6% more packets.
**Throughput was lower in each of the three pairs,** by 3, 5 and 17%, although its median is inside the earlier range. In the last of those runs the machine waited 75 s for its host's processors, against 2 to 18 s in the others,
and that run also has the slowest reads. So a cost of about 4% is likely, and the median overstates it.

## With the later fixes

Commits 40c47cac and 7e187b64 ran in the same way, with `-benchtime 400ms`. The later fixes add a lookup for each deletion of a transaction, a pacer for each scan, subflows for followers, and the voters' polls of their memory.

| Median (range) | 40c47cac | 7e187b64 |
|---|---|---|
| The last replica has a change, p99 in ms | 166.8 (165.7 to 246.4) | 166.3 (165.6 to 166.8) |
| A replica's cores without reads | 0.083 (0.081 to 0.106) | 0.080 (0.079 to 0.080) |
| A voter's cores | 0.230 (0.226 to 0.271) | 0.227 (0.226 to 0.229) |
| A voter's packets a second | 1,874 (1,861 to 1,890) | 1,981 (1,981 to 1,985) |
| Durable writes a second | 45,285 (44,763 to 45,583) | 43,745 (42,555 to 44,334) |
| `BenchmarkPut`, µs | 14.8 (14.7 to 15.1) | 14.2 (13.0 to 15.4) |
| `BenchmarkRead/token`, ns | 121 (110 to 122) | 118 (115 to 123) |
| `BenchmarkQuickRead/get`, µs | 4.1 (3.9 to 4.6) | 4.0 (4.0 to 4.1) |

**Throughput is 3.4% lower, and was lower in each pair:** by 6.6, 2.1 and 2.3%. A voter receives 5.7% more packets. The first run of 40c47cac waited 141 s for its host's processors, and has the high values.
Followers, large publications, scans, Redis and `render` were not timed, nor were the fixes after 7e187b64. One timing on a busy machine had templates with `printf` at 1.7 times the time of 40c47cac.
