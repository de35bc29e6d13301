# Bulk transfer over the peer transport

## Problem

Snapshots must fill a 200 Mbit/s link at 5% loss and 20-300 ms, on kernels without BBR, and must not delay the live log.
In `experiments/transport`, CUBIC carried 0.05-0.26 MB/s, and unpaced BBR flows cost the live stream 4-36% of its batches.

## TCP against CallBulk

`experiments/bulk/run.sh`: two network namespaces joined by a user-space delay line, 5% loss each way, the source shaped
to 200 Mbit/s with a 200 ms buffer, a live stream of 500 packets/s beside the download. 15 s after a 5 s warm-up, one run
per cell. The 32-core host had a load average of 40-90 from other work, which inflates the user-space pacer's delay and
CPU more than the kernel's. TCP was not encrypted. Cells are MB/s, and the live stream's added delay at p50 / p99 in ms.

| Round trip | CUBIC, 4 flows | BBR, 4 flows | CallBulk, 16 calls of 2 MiB |
|---|---|---|---|
| 20 ms | 0.92; 0.2 / 0.6 | 22.4; 2.1 / 4.2 | 20.7; 4.0 / 29 |
| 150 ms | 0.17; 0.2 / 0.5 | 20.9; 2.1 / 5.4 | 20.7; 2.5 / 36 |
| 300 ms | 0.08; 0.2 / 0.5 | 9.6; 0.3 / 3.0 | 21.0; 3.0 / 33 |
| Receiver CPU, cores | 0.02-0.05 | 0.04-0.12 | 0.26-0.31 (0.17-0.22 in an earlier run) |

BBR wins on CPU and on delay here. The queue is on the sending host, where TCP gets direct backpressure, and its 300 ms
figure may be limited by default socket buffers; neither was investigated. CallBulk needs no kernel support, no second
port and no second security setup, so it is the only bulk path.

## The controller

These figures predate bursts and the 10 ms delay target; see [catch-up-one-core.md](catch-up-one-core.md).

Slow start would queue up to a round trip of data, so large increases are tried for one 20 ms interval first. The signal
is one-way delay, because in a swarm the reverse path carries bulk data too.

Emulated links in virtual time (`go test ./internal/transport -v -run BulkFills -all-bulk-scenarios`): 200 Mbit/s, 5% loss,
200 ms buffer, 2 MiB chunks, 30 s after a 4 s warm-up, one run each. The most that can arrive is 22.4 MB/s, or 23.6 when
the loss precedes the bottleneck. Cells are MB/s, and live p99 delay in ms; p50 was at most 1.4 ms without jitter.

| Case | 20 ms | 150 ms | 300 ms |
|---|---|---|---|
| One pair, 16 calls | 21.9; 13 | 21.6; 17 | 21.4; 21 |
| The same, 20% loss (at most 18.9) | 18.4; 14 | 18.1; 17 | 17.2; 23 |
| The same, 10 ms of jitter per packet | 22.0; 18 | 21.7; 24 | 21.3; 28 |
| The same, 3 ms buffer, so loss is the only signal | 22.0; 3 | 22.0; 3 | 22.0; 3 |
| 1 source, 4 receivers, 16 calls | 22.0; 7 | 21.8; 12 | 21.4; 14 |
| 1 source, 40 receivers in turn, 8 calls | 21.8; 6 | 19.9; 9 | 13.4; 10 |
| 4 sources, 1 receiver, 16 calls | 23.2; 9 | 22.7; 17 | 22.2; 23 |
| 40 sources in turn, 1 receiver, 8 calls | 20.6; 40 | 16.6; 151 | 12.5; 91 |

One step before the last change, the same constants filled 95-99% of links of 5, 10 and 1,000 Mbit/s.

## What each change gained

| Change | Case | Before | After |
|---|---|---|---|
| Reorder window of 25 ms, and jitter subtracted from delay | 10 ms jitter, 20 ms round trip | 5.2 MB/s | 22.0 MB/s |
| Slow down on the newest acknowledgement, not on the judged interval | 8 sources, 20 ms | p99 106 ms | p99 24 ms |
| One pacer for the host's link | 40 receivers, 150 ms | 15.6 MB/s, p99 147 ms | 20.4 MB/s, p99 8 ms |
| A partly successful probe does not pause probing | Jitter, 300 ms, first 4 s | 4 MB | 17 MB |

## Wrong guesses

- Independent controllers would share a link well enough. They do for long flows. With one chunk per peer, each remembers
  the rate it had when it was alone, and they collide.
- Any standing delay on two paths would prove that the host's link is saturated. The pacer's own bursts then looked like
  a queue, and the limit fell 4% at a time to 44% of a 20 Mbit/s link. The evidence must now be a growing queue that no
  other packet escaped, and a flow cannot raise its rate on time spent waiting for the shared pacer: 98%.
- Starting messages at 200 Mbit/s would be harmless. It delayed small calls by 150 ms on a 100 Mbit/s link.

## Not solved

- The last row above: a receiver does not coordinate its sources. Receiver-issued credits, as in NDP or Homa, should fix
  it and were not built. The delay falls on the node that is catching up.
- During the first seconds, several flows that start together queued up to 126 ms at a 300 ms round trip. A flow starts at
  10 Mbit/s, so a slower link's buffer fills once.
- Bursts of loss and competition with TCP were not measured.
