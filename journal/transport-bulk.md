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

## Many sources, one receiver

Catch-up asks about twenty sources for a chunk each in turn. Each resumed at the rate that it had once measured, perhaps alone, and together they queued
over 100 ms at the receiver. Credits, as in NDP or Homa, or a limit that follows the receiver's queue, would fix that, but on a one-core host scheduling
delay looks like a queue, and a limit would slow a fast source beside slow ones. So the receiver only advises: its highest recent total, divided by its
sources. A source resumes at a multiple of that, and probes from there.

Emulated as above, with 1,500-byte packets, one run each. Cells are MB/s, and live p99 delay in ms.

| Resume at | 8 sources, 150 ms | 40 in turn, 8 calls, 150 ms | 48 in turn, 16 calls, 150 ms | The same, 300 ms |
|---|---|---|---|---|
| The remembered rate | 17.8; 51 | 16.4; 122 | 19.2; 144 | 16.4; 198 |
| The share | 15.0; 8 | 14.5; 5 | 19.1; 48 | 16.2; 72 |
| The share, then probes of 2x instead of 1.25x | 16.6; 30 | 16.9; 20 | 18.7; 90 | 16.6; 93 |
| 1.5 times the share | 18.3; 50 | 17.6; 28 | 19.7; 61 | 18.4; 107 |
| 1.3 times, and never above twice the share | 18.0; 10 | 16.9; 23 | 20.4; 53 | 17.6; 99 |
| Twice the share | 18.7; 55 | 18.2; 62 | 20.8; 78 | 18.5; 128 |
| **1.3 times** | 18.2; 16 | 16.5; 17 | 19.7; 58 | 17.8; 83 |

The upper limit was dropped for the sake of a fast source beside slow ones. With 12 sources, 6 calls of 1 MiB and 100 Mbit/s, six runs each gave
8.0-8.8 MB/s with a p99 of 41-94 ms before, and 7.5-7.7 MB/s with 5-22 ms after. Eight sources at 300 ms fell from 14.1 MB/s and 66 ms to 12.2 and 4.
So where too few calls are open to fill the link, this costs about a tenth. The share was not measured alone on real hosts.

Bursts are sized from their own delay, which scheduling delays can hide: once in about 70 runs, eight stalling sources sent 3.2 packets per wake-up. The
sender's rate is also a lower bound on the bottleneck's, so a burst now holds at least 3 ms of it. Over 30 runs that gave 10.4-14.7 packets instead of
6.1-12.3. In the emulated cases, throughput changed by at most 4%, and the median live delay rose by about 1 ms, in one case by 6. Real hosts did not measure it.

## Beside TCP

`experiments/yield`: the kernel's TCP and a bulk transfer share a site's inbound link of 50 Mbit/s with a 50 ms queue. Round trips are 20 ms unless stated. One run of 30 s
each; cells are percent of the link. Alone, TCP had 96-97% and bulk 92-94%.

| TCP | Bulk sources | TCP | Bulk | Bulk, 2-7 s after TCP ends |
|---|---|---|---|---|
| CUBIC, 1 or 4 flows, started before or after bulk | 1 | 94-95 | 1-3 | 94 |
| CUBIC, 1 flow at 100 ms | 1 | 95 | 2 | 91 |
| BBR, 1 flow | 1 | 91 | 3 | 94 |
| CUBIC, 4 flows | 8 | 77 | 20 | 91 |
| CUBIC; BBR, 4 flows | 8 at 220 ms | 85; 82 | 11; 13 | 70; 69 |
| BBR, 1 flow; 4 flows, 5% loss | 1 | 79; 91 | 12; 4 | 94 |
| CUBIC, 4 flows, 5% loss, which alone have 14 | 1 | 10 | 84 | 92 |

I expected the known fault of delay-based control: a flow that starts late takes the standing queue for the path's delay, and competes. It did not appear, so
nothing was changed. Eight sources keep more, partly because each has a minimum of 64 KB/s, which is 1% of this link.

## Not solved

- During the first seconds, several flows that start together queued up to 126 ms at a 300 ms round trip. A flow starts at
  10 Mbit/s, so a slower link's buffer fills once.
- A catch-up gets almost nothing while TCP keeps the queue full.
- Bursts of loss, and queues that are managed by CoDel or shared fairly, were not measured.
