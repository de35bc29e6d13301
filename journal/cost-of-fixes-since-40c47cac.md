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

## With the changes for the tail

Commits 40c47cac and 20644621 ran `local` and `throughput` in the same way. The latter has the prefetch on busy hosts, reads that yield, the changes to catch-up, and the leader's cheaper evaluation of a small write.

| Each run | 40c47cac | 20644621 |
|---|---|---|
| Publish-to-fleet p50, ms | 154.4, 153.4, 153.2 | 153.3, 153.2, 153.1 |
| Its p99, ms | 183.6, 166.4, 165.3 | 165.5, 166.8, 165.7 |
| A replica's cores without reads | 0.101, 0.079, 0.077 | 0.079, 0.078, 0.078 |
| With reads | 0.263, 0.239, 0.232 | 0.242, 0.242, 0.242 |
| A voter's cores | 0.245, 0.219, 0.212 | 0.232, 0.229, 0.230 |
| Durable writes a second | 45,692, 46,140, 43,669 | 42,047, 45,748, 45,660 |

No median lies outside the range of 40c47cac. Leaving out the machine's first run, a voter takes 5 to 8% more CPU.

## Each feature through each interface

`epilog-bench features` times about 60 cases on one voter and one replica. Separate runs of two builds differed by 20% or more for unchanged code, even on an idle machine, so the builds now alternate call by call.
That showed these regressions. Timings are from three shared cores of a busy machine.

| Path | Cause | Change | 40c47cac | Before | After |
|---|---|---|---|---|---|
| A template with `printf`, 20,000 keys, ms | Up to six formattings of each operand, and a table of origins | Track a printed result only if it can be syntax; format once | | 201, 208, 217 | 44, 48, 57 |
| With `nginx` | A second reflective call for each action | The same | | 75, 79, 122 | 44, 44, 52 |
| One change in a rendered map of a million keys, on disk, ms | The record of entries was written after the check | Write it during the formatting | 223, 229, 243 | 361, 412, 419 | 279, 282, 337 |
| In memory | | | 192, 206, 208 | 263, 277, 289 | 202, 218, 245 |
| `render --haproxy-socket`, 200,000 keys, 80 changes: CPU s | The readback of the map, with a string for each line | Hash the lines in place | 0.66, 0.69, 0.74 | 2.72, 2.82, 2.90 | 2.09, 2.23, 2.25 |
| `SREM` of 5,000 members, ms | A B-tree of the deleted keys | Build it only if a range is deleted | 17.5, 19.1, 19.6 | 25.1, 26.2, 27.2 | 20.7, 22.7, 23.1 |
| `BenchmarkPut`, bytes allocated | Callbacks moved each evaluation to the heap | Bind them to a job's evaluation only | | 3,766 to 3,800 | 2,604 to 2,631 |

The last change did not alter the time of `BenchmarkPut`, 15 µs. On a 32-core machine, `throughput --duration 7s` gave these writes a second. Only the last round had its processors, so the gain is likely, and not established.

| Wait for the host's processors | 40c47cac | With the allocation | Without |
|---|---|---|---|
| 257 s | 12,738 | 13,898 | 13,231 |
| 162 s | 24,349 | 22,760 | 26,433 |
| 3 s | 43,785 | 42,219 | 45,909 |

**What remains.**

- The readback of HAProxy's map triples the CPU of `render` while changes flow. It is what shows a foreign `set map`. A change still arrives in 3.5 to 4 ms, but a deletion right after an addition took 13 and 24 ms in two runs, against 7 and 5. That was not explained. HAProxy's own CPU was not measured.
- The record of entries still costs its CPU and doubles the bytes written, so one core gains nothing from the overlap. A first rendering also builds a tree of modification indexes, about a tenth of its time.
- `SREM` must look each key up, to omit absent ones from the log.
- An idle voter of five receives 260 packets a second, against 214. By the code, the leader's ten polls of disk space a second and each voter's poll of memory account for that. They protect against outages and cost no measurable CPU, so they stay.

**Wrong guesses.** The scans' pacer was the first suspect, and costs about a tenth at most. `archive-restore-plan` seemed 1.2 to 1.7 times as slow, and with the builds swapped, 40c47cac was 1.6 times as slow. Probably it depends on how much log follows the archive's first checkpoint.
Single runs of Go's benchmarks showed ratios of up to 1.7 in the store and the HTTP API. The six that were repeated five times showed none.
A run of the table below on an idle machine exceeded its timeout, and gave no figures. Rollouts, leases and the Lua module were not timed through their interfaces.

Commits 40c47cac and 3d41443d, three runs with the seeds 2 to 4. A ratio is the median, with the range, of 3d41443d over 40c47cac.

    bin/epilog-bench features --keys 100,80000 --seed 2 --bin-dir old/bin --bin-dir bin

| Case | 100 keys: ms in 40c47cac | Ratio | Ratio of CPU | 80,000 keys: ms in 40c47cac | Ratio | Ratio of CPU |
|---|---|---|---|---|---|---|
| `http-get` | 0.214 | 1.01 (1.00 to 1.03) | 0.99 | 0.173 | 0.99 (0.97 to 1.00) | 2.62 |
| `http-read16` | 0.405 | 1.00 (1.00 to 1.01) | 1.01 | 0.37 | 1.00 (0.99 to 1.01) | 1.41 |
| `http-authorize` | 0.197 | 1.01 (1.01 to 1.01) | 1.05 | 0.17 | 0.98 (0.97 to 1.00) | 1.17 |
| `http-scan` | 0.476 | 0.99 (0.98 to 1.00) | 1.00 | 63.6 | 1.02 (0.98 to 1.10) | 0.95 |
| `http-scan-concurrent` | 1.12 | 1.03 (1.00 to 1.04) | 1.03 | 236 | 1.05 (0.96 to 1.13) | 1.08 |
| `http-scan-pages` | 0.436 | 1.01 (1.01 to 1.03) | 1.00 | 128 | 0.93 (0.92 to 0.99) | 1.03 |
| `http-watch-replay` | 0.593 | 1.01 (0.97 to 1.01) | 1.02 | 50.3 | 1.13 (0.96 to 1.26) | 1.14 |
| `watch-replay` | 45.8 | 1.05 (0.99 to 1.13) | 1.01 | 232 | 1.04 (0.97 to 1.10) | 1.03 |
| `http-put` | 0.983 | 1.03 (0.99 to 1.04) | 1.02 | 1.01 | 1.02 (1.00 to 1.03) | 1.04 |
| `http-watch-50` | 1.88 | 1.04 (1.01 to 1.05) | 1.02 | 1.84 | 1.02 (0.98 to 1.02) | 1.03 |
| `redis-get` | 0.0801 | 1.01 (0.97 to 1.05) | 1.00 | 0.0875 | 1.00 (0.99 to 1.06) | 1.04 |
| `redis-get-pipeline1000` | 0.909 | 0.98 (0.98 to 1.01) | 1.00 | 1.47 | 1.01 (1.01 to 1.07) | 1.01 |
| `redis-mget16` | 0.0918 | 0.99 (0.99 to 1.00) | 1.00 | 0.116 | 1.01 (0.99 to 1.04) | 1.01 |
| `redis-sismember` | 0.0799 | 1.00 (0.99 to 1.00) | 1.00 | 0.0929 | 0.98 (0.97 to 0.99) | 0.97 |
| `redis-scan` | 0.191 | 1.03 (1.03 to 1.06) | 1.01 | 45.4 | 1.04 (1.02 to 1.05) | 1.01 |
| `redis-sscan` | 0.176 | 0.99 (0.98 to 1.10) | 0.96 | 39.4 | 1.02 (1.00 to 1.07) | 1.03 |
| `redis-keys` | 0.202 | 1.01 (1.00 to 1.02) | 1.05 | 50.5 | 0.97 (0.90 to 1.22) | 1.03 |
| `redis-smembers` | 0.166 | 1.02 (0.99 to 1.14) | 1.06 | 24.1 | 1.13 (0.98 to 1.22) | 1.17 |
| `redis-scard` | 0.175 | 0.95 (0.94 to 1.05) | 1.01 | 12.5 | 1.00 (0.91 to 1.29) | 0.96 |
| `redis-hgetall` | 0.206 | 1.06 (0.99 to 1.09) | 0.98 | 80.5 | 0.98 (0.84 to 1.16) | 1.10 |
| `redis-set` | 0.921 | 1.00 (0.98 to 1.02) | 0.97 | 0.9 | 1.01 (1.01 to 1.04) | 0.97 |
| `redis-sadd` | 1.01 | 1.02 (0.96 to 1.04) | 1.04 | 0.951 | 1.02 (1.01 to 1.02) | 1.03 |
| `redis-sadd-srem` | 0.962 | 1.00 (1.00 to 1.03) | 1.00 | 0.943 | 1.00 (1.00 to 1.01) | 1.02 |
| `redis-sadd-many` | 1.16 | 1.02 (1.01 to 1.10) | 0.98 | 67.5 | 1.03 (0.96 to 1.13) | 0.98 |
| `redis-sadd-many-srem` | 1.21 | 1.00 (0.87 to 1.03) | 0.95 | 24.3 | 1.30 (1.25 to 1.53) | 1.10 |
| `etcd-get` | 0.364 | 1.02 (1.00 to 1.03) | 0.99 | 0.299 | 1.03 (1.01 to 1.04) | 1.04 |
| `etcd-scan` | 0.505 | 1.00 (0.96 to 1.01) | 0.97 | 93.1 | 0.96 (0.94 to 1.01) | 0.96 |
| `etcd-scan-concurrent` | 1.41 | 1.03 (1.01 to 1.05) | 1.08 | 326 | 0.99 (0.98 to 1.05) | 0.96 |
| `etcd-scan-keys` | 0.424 | 1.02 (0.99 to 1.03) | 0.96 | 56 | 1.06 (0.97 to 1.10) | 0.97 |
| `etcd-scan-limit16` | 0.372 | 1.02 (0.98 to 1.03) | 1.07 | 9.59 | 1.12 (0.80 to 1.22) | 1.34 |
| `etcd-count` | 0.337 | 1.01 (1.00 to 1.02) | 0.95 | 9.33 | 1.11 (1.07 to 1.17) | 1.01 |
| `etcd-watch-replay` | 1.01 | 1.02 (0.97 to 1.14) | 1.06 | 126 | 0.96 (0.96 to 0.98) | 0.95 |
| `etcd-put` | 0.647 | 1.03 (1.01 to 1.03) | 1.03 | 0.654 | 1.03 (1.03 to 1.07) | 1.03 |
| `render-haproxy-map` | 45.8 | 1.03 (1.00 to 1.14) | 1.03 | 119 | 1.05 (1.01 to 1.13) | 1.13 |
| `render-haproxy-ip-map` | 48.8 | 1.00 (0.96 to 1.09) | 0.99 | 114 | 1.08 (1.05 to 1.21) | 1.13 |
| `render-nginx-map` | 43.3 | 0.97 (0.94 to 1.06) | 1.01 | 132 | 1.06 (1.06 to 1.11) | 1.12 |
| `render-nginx-geo` | 45.8 | 1.11 (0.99 to 1.14) | 1.10 | 124 | 1.06 (1.05 to 1.06) | 1.13 |
| `render-template` | 51.5 | 1.03 (1.00 to 1.05) | 0.99 | 315 | 0.99 (0.92 to 1.08) | 1.06 |
| `render-template-quoted` | 49.1 | 1.04 (1.00 to 1.19) | 1.04 | 296 | 1.09 (1.07 to 1.22) | 1.11 |
| `render-template-printf` | 57.6 | 0.99 (0.97 to 1.04) | 1.02 | 590 | 0.58 (0.57 to 0.59) | 0.69 |
| `render-template-json` | 52.4 | 1.04 (0.95 to 1.13) | 1.02 | 1,462 | 0.81 (0.77 to 0.85) | 0.83 |
| `list` | 49.3 | 1.01 (0.96 to 1.11) | 1.05 | 157 | 0.95 (0.88 to 0.97) | 1.02 |
| `export` | 48.8 | 1.00 (0.96 to 1.01) | 1.01 | 135 | 1.00 (0.99 to 1.12) | 1.04 |
| `verify` | 65.9 | 1.01 (0.99 to 1.04) | 1.01 | 74.5 | 1.07 (1.01 to 1.12) | 1.00 |
| `backup` | 46.2 | 1.00 (0.95 to 1.09) | 0.98 | 132 | 0.99 (0.94 to 0.99) | 1.00 |
| `backup-verify` | 43.1 | 1.00 (0.99 to 1.05) | 0.99 | 69.9 | 1.00 (0.91 to 1.02) | 1.05 |
| `backup-restore-plan` | 45.8 | 1.06 (1.03 to 1.08) | 1.03 | 154 | 1.03 (0.99 to 1.03) | 1.04 |
| `backup-restore` | 695 | 0.95 (0.90 to 1.02) | 0.93 | 966 | 0.96 (0.95 to 1.06) | 1.01 |
| `archive` | 55.9 | 1.04 (0.97 to 1.10) | 0.78 | 186 | 1.01 (1.01 to 1.04) | 1.09 |
| `archive-restore-plan` | 55.1 | 1.01 (0.97 to 1.04) | 1.00 | 418 | 1.21 (1.15 to 1.37) | 1.51 |
| `follower-copy` | 310 | 1.12 (1.01 to 1.13) | 0.97 | 337 | 1.11 (1.03 to 1.12) | 1.03 |
| `follower-copy-scoped` | 358 | 1.02 (1.01 to 1.17) | 1.01 | 313 | 1.16 (1.12 to 1.16) | 1.03 |
| `diff` | 49.7 | 0.96 (0.89 to 1.06) | 0.99 | 148 | 1.03 (1.02 to 1.09) | 1.14 |
| `apply-1%` | 93.6 | 1.02 (0.95 to 1.09) | 1.29 | 259 | 0.99 (0.90 to 1.04) | 1.02 |
| `apply-all` | 93.5 | 1.00 (0.98 to 1.08) | 1.01 | 640 | 0.99 (0.96 to 1.06) | 1.01 |
| `apply-all-rollback` | 101 | 1.01 (0.97 to 1.19) | 1.07 | 1,109 | 0.95 (0.88 to 1.18) | 0.94 |
| `apply-addresses` | 96.4 | 1.04 (0.99 to 1.04) | 1.02 | 389 | 1.05 (0.95 to 1.09) | 1.02 |
| `import` | 105 | 0.99 (0.95 to 1.01) | 1.02 | 427 | 0.98 (0.90 to 1.02) | 1.02 |
| `import-non-atomic` | 103 | 1.00 (0.90 to 1.06) | 1.02 | 323 | 1.06 (0.96 to 1.08) | 0.90 |
| `history` | 43.6 | 1.03 (0.95 to 1.11) | 1.01 | 818 | 0.91 (0.65 to 1.31) | 0.90 |
