# Read latency while serving a snapshot

**Problem.** Without steal, read p99 on 2 cores was 1.72, 1.45 and 1.12 ms while the replica served a snapshot, against 0.22 ms
otherwise ([read-path.md](read-path.md#latency)). The target is 1 ms.

**Cause.** `perf record --switch-events` showed 190 intervals of over 1.3 ms in 4 s in which an event loop did not run. The most
frequent code on its CPU meanwhile, by far, was the compression of a 256 KiB frame. The loop's short time slice does not always let it
preempt that thread. There was no major page fault.

p99 in ms for two snapshots of 1M keys. Several variants ran at once, each with one core for its voter and receiver together.
Rounds that `perf` disturbed are left out, and so is a third snapshot, which took about three times as long and gave 0.2 to 0.7 ms.

| Variant | p99 | Seconds | MB served |
|---|---|---|---|
| Before: `time.Sleep` after each frame | 1.12 | 17, 14 | 174, 184 |
| Read the chunk in pieces of 128 KiB | 0.94 | 15, 15 | 174, 183 |
| The same with `GOGC=2000` | 0.47 | 16, 15 | 174, 184 |
| Frames of 64 KiB | 1.02, 0.94 | 25, 21 | 177, 192 |
| Steps of 64 KiB within a frame, `time.Sleep` | 0.94, 0.79 | 24, 21 | 174, 188 |
| **Those steps, sleeping in `select` (kept)** | 0.86, 1.02 | 18, 14 | 174, 184 |
| The same with `GOGC=2000` | 0.79, 0.72 | 18, 14 | 174, 184 |

`time.Sleep` rounds up to a millisecond, which slowed the transfer by 40%. With 4M keys the kept variant gave 0.86 and 0.72 ms.
Also pausing while the difference is encoded gave 0.86 and 0.51 ms with a worse p99.9 (5.8 against 3.8 ms), and was dropped.

The final run, with the benchmark's usual CPUs, gave 1.33, 1.72 and 0.79 ms at 5%, 7% and 0% steal, in 58, 63 and 49 s against 67, 61
and 51 s before. Only its third round compares with the earlier run, whose third gave 1.12 ms. The evidence for the gain is
therefore two pairs of rounds that did not alternate, and the margin to 1 ms is small.

Garbage collection is the next cause: each response is a new allocation on a small heap. That was left alone.
