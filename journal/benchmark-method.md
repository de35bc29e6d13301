# Measuring publish-to-fleet latency from outside

The headline needs, for each of about 2M transactions, the time at which the last of 900 replicas served it. Each observer
shares one core with its replicas, all records must fit in 64 MiB, hosts have different clocks, and any wrong answer must
show. All figures here are from a shared 32-vCPU AMD EPYC guest that was 64-94% busy, so CPU costs are pessimistic.

## What an observer records

A watch of every change would make each replica encode the whole log as JSON. Probe keys would sample stalls badly. We
added a watch that reports only the index, and the report joins it with the writer's acknowledgements. With ten checking
reads a second, an observer uses 0.023 core (median of 64 hosts).

One record per block does not fit: 15 minutes leave about 500 bits a second. Recording every Nth index would have an
error that depends on the write rate, so a host rounds *times* up to a grid instead, and picks the finest grid that fits.
The error is one-sided and stated in the report. A synthetic 15-minute trace of 128,555 events takes 65,012 bytes on a
12 ms grid, as delta-coded columns with Huffman coding. Local runs keep 0.1 ms.

## Checking 6M reads a second

Answers cannot be shipped to the report. Each value is a function of the seed, key, version and length, so the host
regenerates and compares every one. That does not show an *old* value, so a sample goes to the report with its index. The
schedule is seeded too: the writer records only an index and two times per transaction.

A final digest misses a lost write that a later one overwrote. Every transaction therefore has a put, which makes
acknowledged indexes unique and contiguous unless one was lost or applied twice. A test runs the whole harness against a
fake server with each of five defects and expects the matching complaint.

Values come from templates with random fields, not from a corpus, whose repeats a compressor would find. Generation runs
at 776 MB/s on one core, and a 3 GB checkpoint takes 9 s on one core (written to memory). The compression ratio is 4.57,
against 4.0 for the storage experiment's data.

We expected RESP to make the read load cheap. At 6,700 reads/s and 16 to a round trip, a host's observer took 0.24 core
over HTTP and 0.19-0.28 over RESP; the profile showed system calls and wakeups, not parsing. At 64 to a round trip it took
0.12, so that is the default on real hosts. A read's latency is that of its whole batch. The final scan of 3 GB takes 54 s
when observer and replica share one core.

## The emulated network

The kernel had no netem. One namespace with rewritten addresses would have to identify senders by port, which fails for
the peers' TCP connections. Each host has its own namespace and TUN device instead, and runs the same `host` command as a
real one. The emulator forwards 380,000 packets/s on four cores, senders included (`go test -bench . ./internal/bench/netem`).
The baseline needs about 70,000.

**Wrong guess.** The first two full local runs had a p99 of 7.7 s and 12.8 s while the machine showed 14-19% idle time, and
we suspected the forwarding of writes. The second ran at nice -10, which did not help. With autogroup scheduling, Linux
shares CPU between sessions first, and all 130 processes were in one. The next run gave each process its own session and
moved the leader to the writer's host before the load; its p99 was 574 ms on a busier machine. The two changes were not
measured apart, and the server had other commits in between. Under that starvation, 4,000 forwarded writes in flight did
take tens of seconds to drain. The report now prints each machine's CPU use.

The same runs showed a fault in the report. It computed a window's write gap from that window's transactions alone, so a
backlog from the window before looked like a gap of 7.9 s while writes were being acknowledged.

## Eligibility

"First becomes current" needs a definition that does not ask the product: we use the first moment at which a replica serves
everything acknowledged more than 500 ms earlier. Eligibility is decided at a transaction's scheduled time. If a replica
is killed while a transaction is overdue there, the wait until the kill counts, so a kill cannot hide a stall.

The first version excused a region that had lost only its paths to the voters, as if it were isolated. The sample count per
region gave that away. With the fix, that window's p99 was 1,193 ms instead of 190 (12 replicas, 500 changes/s).

Hosts exchange no commands, so "kill the busiest sources" cannot rank them. Each host applies a threshold instead.

## Clocks

Each host keeps the shortest round trip to the writer's host in every 30 s and interpolates between them. The strict
error bound is half that round trip, 110 ms for singapore, which is honest and useless. The report also prints the samples'
distance from a constant drift, which indicates the error if delay is symmetric. Five hosts on loopback, whose true offset
is 0, gave a bound of 0.95 ms and a distance of 0.27 ms.

## Peers

Valkey and the etcd members are preloaded offline. JetStream has no such path, so NATS loads during the startup time. Where
there was a choice we took the one that favors the peer: no TLS, no disk for Valkey, the default sync interval for NATS,
no compaction for etcd, and the leader on the writer's host.

These rehearsals show that the drivers work, and are not a comparison: each is one run of 10-30 s with 6-12 replicas and at
most 20,000 keys, mostly three at a time, with BBR.

| Publish-to-fleet p50 / p99, ms | No loss | 5% loss |
|---|---|---|
| Valkey | 175 / 567 | 1,541 / 3,471 |
| NATS | 202 / 579 | 4,029 / 8,070 |
| etcd | 284 / 537 | 3,572 / 8,766 |

A first NATS run without loss gave 6,289 / 8,933 with 20 s of startup and 5 s of warm-up, probably because the mirrors were
still copying the initial data. The table's run had 30 s and 15 s. Its tail comes in short spikes; we suspect BBR's periodic
round-trip probe, so CUBIC should be tried too when there is no loss.

Durable writes/s with five voters on one host and 500 writers, alternately for 8 s each (`throughput --duration 8s`), were
20,831 / 10,586 / 9,727 for Epilog at `c9873dd` and 6,751 / 5,991 / 8,126 for etcd 3.7.4. The machine's load average was
67-83, so the ratio needs a quiet rerun.
