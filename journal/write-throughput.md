# Durable writes per second against etcd

The requirement is twice etcd's rate with five voters on one host, and the goal five times. **With default settings Epilog reaches
2.2 times over HTTP `PUT`, 2.5 over RESP, 2.2 over etcd's protocol and 1.8 for JSON transactions. With both systems tuned for a
shared host it reaches 1.5 to 1.9 times, and misses the requirement.**

    epilog-bench throughput --duration 5s --protocol http|http-txn|resp|etcd
    epilog-peers throughput --duration 5s --system etcd

There are 500 writers, each with one put of 700 bytes in flight. The host is a 32-core AMD EPYC virtual machine. Runs alternate.
Only the HTTP writes carry request IDs. "Tuned" is `GOMAXPROCS=8 GOGC=400` for servers and generator, and for etcd also
`--server-arg=--snapshot-count=100000`. In runs marked \*, the hypervisor stole over 8 CPU-seconds.

| At `d40a838`, default settings, with no other work on the machine | Writes/s | Ratio of medians |
|---|---|---|
| etcd | 24,936, 24,667, 25,780 | |
| `http` | 55,007, 56,036, 55,245 | 2.2 |
| `http-txn` | 44,581, 48,330, 44,753 | 1.8 |
| `resp` | 63,088, 70,099, 60,394 | 2.5 |
| `etcd` | 48,087, 64,211, 55,067 | 2.2 |

| At `d19dbbd` | Default, writes/s | Ratio of medians | Tuned, writes/s | Ratio of medians |
|---|---|---|---|---|
| etcd | 21,384\*, 21,369, 24,297 | | 35,719, 35,770, 36,888 | |
| `http` | 41,641\*, 45,033, 50,248 | 2.1 | 55,794, 57,063, 57,945 | 1.6 |
| `http-txn` | 37,285, 40,459, 42,542 | 1.9 | 50,812, 52,500, 57,164 | 1.5 |
| `resp` | 39,177\*, 52,385, 56,101 | 2.4 | 62,425, 68,682, 72,820 | 1.9 |
| `etcd` | 41,721\*, 50,276, 50,162 | 2.3 | 56,355, 60,065, 65,707 | 1.7 |

## Fairness to etcd

I guessed that its one client connection limited etcd. It does not, but the Go runtime's defaults do when five members share
32 cores. Its generator takes about 100 µs per write; Epilog's takes 60 to 85, and 145 for `http-txn`. Runs of 4 s:

| etcd | Writes/s |
|---|---|
| Default | 23,332, 22,745 |
| `--clients 8` | 22,034, 21,418 |
| `--writers 2000` | 25,877, 25,914 |
| Both | 24,681, 22,949 |
| `GOGC=400` and `--snapshot-count=100000` | 26,248, 22,934 |
| `GOMAXPROCS=8` | 29,038, 27,520 |
| Tuned, but `GOMAXPROCS=12` | 32,142 |

100 connections gave 19,661 beside a build. Fewer than 8 processors and etcd's backend batch flags were not tried.

## Second round of changes

Runs of 4 s. Each line adds to the one above.

| RESP | Writes/s | Server cores, last run |
|---|---|---|
| Start | 44,138\*, 52,970, 52,549 | 11.2 |
| Blocks compressed outside the sequencer's loop | 37,864\*, 40,177, 54,066 | 11.5 |
| Blocks 1 ms apart, not 2 | 35,296\*, 54,484, 56,358 | 12.8 |
| Old WAL segments removed in the background | 38,416\*, 54,549, 56,629 | 12.8 |
| A context for each connection, so that timeouts share no mutex | 42,683\*, 54,631, 56,401 | 12.7 |
| Blocks 0.5 ms apart | 43,027\*, 57,855, 59,043 | 13.5 |
| 1 ms apart, with the transport's rate at least 200 MB/s | 40,693\*, 57,632, 53,252 | 12.8 |

| | Start | The first four changes, at 0.5 ms |
|---|---|---|
| `http` | 46,108, 49,599, 45,194 | 48,667, 51,571, 45,357 |
| `http-txn` | 39,690, 40,606, 37,992 | 39,292, 40,643, 30,307\* |
| `resp`, 2,000 writers | 81,468, 87,603, 66,979\* | 85,947, 90,952, 60,173\* |
| `http`, `GOMAXPROCS=12 GOGC=400`, at 1 ms | 58,244 | 68,428 |

"Remove three write-path changes that did not pay" removed them. I had expected much more from the background removal: a trace showed
all 500 writers waiting while the leader spent 33 ms removing segments, yet p99 stayed near 30 ms.

Removing the first was a mistake: with the tuned settings it pays. "Restore compression outside the sequencer's loop" brought
it back, with blocks 1 ms apart; the two were not timed apart there. The table at the top precedes that commit.

| | Before | After |
|---|---|---|
| `http`, tuned, alternating | 55,407, 54,394, 54,969 on 10.2 cores | 54,810, 61,483, 62,655 on 11.5 cores |
| `http-txn`, `resp`, `etcd`, tuned, one run each | | 48,466; 74,474; 58,916 |
| `http`, `http-txn`, `resp`, `etcd`, default, one run each | | 51,062; 48,257; 46,862\*; 44,588\* |

With it, `local --scenario fault-free:30s` passed with a publish-to-fleet p99 of 184 ms and a commit p50 and p99 of 75.7 and
86.5 ms. That is one run, without one of the previous commit beside it. 1,000 simulator seeds passed.

| etcd protocol, one connection; compression outside the loop, 1 ms | Writes/s | Decision |
|---|---|---|
| Start | 27,331\*, 27,850, 32,400 | |
| Unary responses queued and written in batches | 44,765, 47,412, 57,938 | Kept |
| The same, with the handler's stack grown in advance | 42,394, 50,469, 55,915 | Not kept: growing it took 5% of the profile, against 8% before |

Each call had taken its connection's mutex four times, and that mutex is held during socket writes: 83% of all mutex waiting was
there. With eight connections the change gained nothing (50,802 and 49,984, one run).

Decoding a small JSON body whole took 7.5 µs in a microbenchmark, against 7.2 µs streaming, so it was not kept.

## What limits it

Half of the cores are idle and no stage is saturated. With 500 writers, the rate is 500 divided by the latency, so five times
the default etcd needs a round trip of 4.3 ms. Medians from one instrumented RESP run at 56,227 writes/s, with the first four changes:

| Stage | ms |
|---|---|
| Compress and sign | 0.7 |
| Reach a follower | 0.75 |
| Wait for its previous sync | 0.4 |
| Write and sync, with five voters on one disk | 1.0 |
| Acknowledgements reach the leader | 0.7 |
| Wait for apply, apply, notify the sequencer | 1.0 |
| The rest of the 8.2: reply, client, request, evaluation, wait for the block | 3.7 |

No stage dominates. The scheduler takes 14 to 20% of the leader's profile, and I attribute the slow hops on loopback to waking
threads on virtual CPUs, without having isolated that. With 2,000 writers RESP reaches 3.1 to 3.4 times the default etcd.

# Third round

The target is now three times etcd. At 7bb7e548, on a dedicated 32-core machine, `http` gave 39,111, 33,392 and 31,773 writes/s, and etcd after each 22,658, 21,293 and 20,893: **1.5 to 1.7 times.**
Each run took 3 or 4 s and directly followed another benchmark, so it says little about the earlier 2.2. On three cores a slightly later commit and 2d8a7d4 were equal: 11,940 and 11,901 against 12,540 and 12,180,
with etcd at 7,540.

We had hoped to answer writes in `api/http1`, as it does reads. In the profile on three cores, `net/http` without its system calls and the handler is a fifth of the leader, and about a tenth of the voters and the generator
together. So that would not reach 2 times, and it was not built. The target needs about half the CPU time or half the latency in every stage of the table above.

# First round

The host was otherwise idle, and a synced write took 0.25 ms. "HTTP" in this round is today's `http-txn`.

| | Writes/s | p99, ms | Cores: servers, generator |
|---|---|---|---|
| etcd | 23,260, 24,033, 23,792 | 39-43 | 9.3, 1.6 |
| Epilog, HTTP | 43,306, 44,339, 46,215 | 28-30 | 11.9, 6.4 |
| Epilog, RESP | 58,800, 55,781, 56,823 | 21-25 | 9.5, 4.0 |
| Epilog, etcd protocol on one connection | 36,715, 36,504, 37,484 | 28 | 7.1, 2.2 |

The last row was taken with the reply goroutine described below.

At `d633af8`, where HTTP is measured with `PUT` and a cheaper generator. The machine was not idle in the third round:

| | Writes/s | Ratio of medians |
|---|---|---|
| etcd | 23,898, 24,196, 21,374 | |
| `http` | 41,883, 45,965, 37,227 | 1.8 |
| `http-txn` | 39,008, 41,745, 33,309 | 1.6 |
| `resp` | 55,549, 57,025, 33,085 | 2.3 |
| `etcd` | 35,209, 33,846, 29,705 | 1.4 |

## Changes

Each line is over HTTP, and adds to the one above. The two tables are from different machines of the same kind.

| Change | Writes/s | Decision |
|---|---|---|
| Start; etcd had 22,802, 22,630, 23,127 | 41,706, 36,744, 43,890 | |
| No shared lock in a write but the queue's; reuse of zstd coders | 45,236, 45,405, 44,327 | Kept. Each write had taken Raft's mutex to find the leader, and selected twice on the shared stop channel. The two were not timed apart |
| 256 MiB of heap headroom on voters | 44,917, 46,120, 47,590 | Removed by "Leave a voter's collector at its default": 2% is not worth the memory |

| Change | Writes/s | Server cores | Decision |
|---|---|---|---|
| Start | 41,178, 44,149, 45,925 | 12.2-13.2 | |
| Blocks 2 ms apart, not 0.5, while one is uncommitted | 43,306, 44,339, 46,215 | 11.6-12.3 | Kept for the 8% less CPU per write |
| A goroutine that sends replies while the next block is sealed | 42,479, 46,635, 45,486 | 11.6-12.1 | Removed by "Send replies from the sequencer's loop again" |

A RESP write also scanned for restore records, 6% of the leader's profile, because they were not cached for a preloaded store.

## What seemed to limit it

Single runs beside the third line of the first table:

| Variant | Writes/s | Conclusion |
|---|---|---|
| Data in memory (`--temp-dir /dev/shm`) | 52,091 | Not the disk |
| 2,000 writers | 48,270 | Not the commit's latency |
| `GOMAXPROCS=8` for every process | 52,052, on 26% less CPU | Six processes with 32 threads each waste CPU looking for work |

The leader uses 9 cores, 195 µs per write, and the generator 145 µs. Of the leader's share, 27% is `net/http` with its system
calls, 24% the Go scheduler, 20% the handler (8% JSON), 7% the sequencer's loop and 4% apply. The loop is the one serial stage
that I could identify: at 14 µs per write, of which 10 seal the block, it allows about 70,000 writes/s. Five times etcd would
need both compression outside that loop and a cheaper server than `net/http`. Neither was built, since the reference load is
2,000 transactions/s.

Blocks of 48 KiB, and reading a small body whole instead of streaming it, were tried only on a busy machine. The noise there
exceeded any difference, so neither was kept.
