# Catch-up on one-core hosts

## Problem

One host's emulation installed a 3 GB snapshot in 1.5 times the link-rate floor. On separate one-core virtual machines
with 4 GiB (5% loss, 200 Mbit/s, MTU 1500), twelve emptied replicas received 3 MB/s instead of 21.

Those machines carry their traffic through a user-space tunnel on the same core. Their processors differ by up to a
factor of 2, and each figure is one run, so differences under about 15% may be noise.

## The cause is CPU

The first guess was that the delay-based controller mistook scheduling delay for a queue. It was wrong. A delay target of
30 ms instead of 5 gained nothing, and in virtual time the unchanged controller fills over 80% of a link while both hosts stall
for half of the time (`TestBulkBatchesPacketsDespiteSchedulingDelay`). The receivers' cores were 1-14% idle.

Between two otherwise idle hosts, 20 ms apart (`experiments/burst`, `experiments/bulk`):

| Traffic | Received | Sender's core | Receiver's core |
|---|---|---|---|
| Plain UDP, bursts of 2 packets | 2.8 MB/s | 21-28% | 19-31% |
| Plain UDP, bursts of 32 | 2.9 MB/s | 11-14% | 13-17% |
| Plain UDP at 20 MB/s, with or without segmentation offload | 18-19 MB/s | 78-92% | 71-76% |
| CallBulk | 14.0-14.5 MB/s | 85-95% | 72-78% |
| TCP with BBR, 4 flows, not encrypted | 16.7 MB/s | 93% | 74% |

So receiving at link rate takes most of a core before Epilog sees a byte. A replica also needs 30% for the live log, must
decompress, hash and write 3 GB, and in a mass rejoin sends about half as much as it receives, or more. TCP would add a
sixth to the transfer rate and remove none of that work, so there is still one path.

A lone receiver at 7.3 MB/s, by `perf`: tunnel and its kernel worker 36%, writing chunks 13%, the transport's receive
goroutine with gossip 11%, decompression 6%, SHA-256 4%. Most of the write is the first access to each free page, which
is slow in these guests: 4.2 s of CPU per GB with `dd`.

## What each change gained

Megabytes per receiver after 15 s, with five or six one-core sources. Rows are cumulative. These prototypes used bursts
of a fixed duration.

| Change | One receiver, 20 ms | Five in a region, 160 ms from the sources |
|---|---|---|
| None | 66 | 40 (three of the five) |
| Delay target of 30 ms | not applied | 38 |
| Bursts of up to 48 packets, one acknowledgement each | not measured | 49 |
| Chunks written with `O_DIRECT`; a source is slow after 6 s instead of 2 | 98 | 56 |
| Initial rate of 32 Mbit/s instead of 10, and the 30 ms target | 109 | 70 |
| The final version | 109 | not measured |

| Kept | Why |
|---|---|
| Bursts sized to the bottleneck | See above. A packet's delay and its offset in its burst bound the bottleneck's rate from below, and noise can only lower that bound. In the test: 5-13 packets per wake-up instead of 2.9. |
| Delay target of 10 ms | It leaves room for a burst's own 3 ms. On a saturated emulated link it adds 5-18 ms to live p99, and one of seven runs at 20% loss and 300 ms reached 78 ms. |
| The slow-source threshold follows the receive rate | Below 8 MB/s a full window takes over 2 s from any source. Alone in the flow model, at 4 MB/s: 144 s to 142 s. |
| Polls once a second while the window is full; reused chunk buffers; the compressed cache leaves the page cache | Not measured alone. 3.1 GB of data and 0.8 GB of cache exceed these hosts' memory. |

| Rejected | Why |
|---|---|
| Sizing bursts by the least delay of 8 acknowledgements | A packet early in a burst shows no delay, so bursts grew on a 10 Mbit/s link: p99 up to 198 ms, and 27% of a link with a 4 ms buffer. |
| A higher initial rate | At 20 Mbit/s it fills a 10 Mbit/s link's whole buffer when a flow starts. |
| `O_DIRECT` for chunks | 0.15 s of CPU per GB, but the replica would begin to serve with an empty page cache. |
| A receiver serves at most 1.1 times what it receives | Tried together with a 5 ms target on twelve receivers: mean 329 MB and least 215 after 70 s, against 350 and 250. |

## Result

Full data, 3,000 changes/s. The run with twelve had 5 voters and 37 replicas. Its reads used RESP and the earlier run's used
HTTP, which already saturated those hosts, and other CPU savings were merged between the two.

| | Before | After |
|---|---|---|
| One emptied replica | 4.4 MB/s | 7.3 MB/s; current after 118 s |
| Twelve: mean rate in the first 70 s | 3.0 MB/s | 5.0 MB/s |
| Twelve: first, median and last current (floor 26 s) | none within 120 s | 148, 184, 270 s |
| The other replicas' publish-to-fleet p99; 176 ms while the twelve were stopped in the earlier run | 262 ms | 236 ms |
| Local read p99 during the rejoin, and without a fault | 39,900 ms; 1,617 ms | 28 ms; 6.9 ms |
| Restart after 20 s, until serving | 3.1-4.8 s | 5.1-5.8 s, with a longer log to open |
| 300 replicas in the flow model, which has no CPU limit | 1.27 times the floor | 1.27 |

No answer was wrong. A timeout around the run ended the final scans early, so only 8 of 42 digests were compared.

## Not solved

- The slowest receivers sent more than they received: their neighbors prefer them, and serving takes their core.
- Rolling forward takes 10-20 s after the download.
- A restart spends 1.4-1.6 s before it listens, then about 4 s on 13 MB of log. By the rates above, receiving and applying
  that much take about 3 s of this core.
