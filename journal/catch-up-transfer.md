# Catch-up: what to send, and how fast

## One path

TCP under 5% loss carried 0.26 MB/s with CUBIC and 45 MB/s with BBR at 20 ms, and 0.05 and 6.6 MB/s at 150 ms
(`experiments/transport`). A host without BBR would never catch up, so catch-up uses the transport's bulk calls only.
That also needs no second port.

## The window

The first run on real processes reached 9 MB/s of 25. The flow model had hidden the cause: it assumed 1 MB per chunk,
but the benchmark's data compresses 4.7 times, to 0.55 MB, and eight of those do not fill a 200 ms path.

`TestCatchUpOverLossyLinks -keys 400000` runs the real Runner, store and transport in virtual time: 200 Mbit/s, 5% loss,
four sources, unlimited CPU. One run per cell.

| Case | Floor | 8 transfers | 24 transfers | 16 MiB window, final |
|---|---|---|---|---|
| 8 MB of log, 20 ms | 0.33 s | 0.86 s | 0.82 s | 0.68 s |
| 8 MB of log, 200 ms | 0.33 s | 2.33 s | 2.20 s | 2.07 s |
| 80 MB snapshot, 20 ms | 3.21 s | 3.94 s | 3.95 s | 3.88 s |
| 80 MB snapshot, 200 ms | 3.21 s | 10.75 s | 5.76 s | 6.43 s |
| The same for ten receivers in a region | 3.21 s | 9.52 s | 7.50 s | 7.03 s |

The last column also has a newer transport, pipelines on few sources, and limits unmeasured ones. What remains is
mostly fixed cost: handshakes, the manifest, and each path's start at 10 Mbit/s. A snapshot of twice the size took 1.16,
1.55 and 1.86 times its floor in the last three cases.

## Real processes

`epilog-bench local`, 5% loss, on one 32-core host with a load average of 40 to 90 from other work. One run each.

| Case | Result |
|---|---|
| One emptied replica, 4M keys and 3 GB, three sources in other regions, 3,000 changes/s | 808 MB in 49.1 s, 1.52 times the floor. The run timed out in its final scan, so the digest was not compared. |
| Six of 18 replicas emptied, 600,000 keys, 8 transfers | 15.1 s; 0% from voters; no wrong answer; equal digests |
| Four of 12 emptied, 250,000 keys, the leader and four sources killed | 6.8 s; 0% from voters; no wrong answer; equal digests. The run failed on an 8.5 s write gap, while both nodes on the writer's host were down. |
| A replica restarted after 20 s, 13 to 18 MB, at most two peers in its region | 2.3 to 3.0 s, which misses the target of 2 s |

## CPU

Per 100 MB of benchmark data on that host: compression 405 ms, decompression 102 ms, SHA-256 60 ms. Compressing 3 GB
takes 12 s, so received responses are cached on disk and passed on unchanged. Frames of 256 KiB, which let a source pause
every millisecond, were no larger than whole chunks (21.2 against 21.3 MB).

A signature takes 45 µs, or 5 s for ten minutes of log. The hash chain would allow checking only the last one of a
response, but hashes do not cover signatures: one bad source could then plant blocks that other peers reject. All are checked.

Opening a block log of 1 GB from the page cache, with every checksum, takes 0.44 s.

## Sending only changed keys

40 minutes of the benchmark's workload change 1.64M distinct keys, whose newest values take 731 MB: a quarter of the
3 GB, where the log holds 4.5 GB. Uniform writes would touch 83% of the keys. So a difference would cut chunk bytes about
four times under skew and by a sixth without it. It was not built:

- Its content depends on the receiver's index, so no certified hash covers it. A receiver could verify it only by
  rebuilding every chunk, and receivers with different indexes could not pass it on.
- A source would scan 3 GB for each receiver, and deleted keys would need tombstones kept beyond retention.
- Empty and damaged stores need the whole snapshot anyway, so it would be a second path.

It would save about half a minute at 200 Mbit/s. [It was built later](catch-up-differences.md), when real hosts reached a quarter of that rate.
