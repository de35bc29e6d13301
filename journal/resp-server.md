# The RESP server: parser, I/O model and batched lookups

**Problem.** GET must match Valkey on 1 core and be twice as fast on 4, at pipeline depths 1 and 32, with bounded memory for
any input. The storage prototype reached 405k GET/s on one core through `tidwall/redcon`; Valkey reached about 900k.

## Options

Commit 8645abb has all of them behind `EPILOG_RESP_VARIANT`; "Remove the RESP variants" deleted the losers. The command was
`epilog-peers reads --duration 1s --cases 'get32-uniform|get1-skewed'`, on the machine of [read-path.md](read-path.md). Cells
are thousand GET/s in three rounds, with p99 in ms. Variants ran one after another, not alternately.

First pass (db670d5; a quiet host, but a block rate several times too high):

| Variant | Depth 32, 1 core | Depth 32, 4 cores | Depth 1, 1 core | Depth 1, 4 cores |
|---|---|---|---|---|
| redcon, a view per command | 212 296 256 (33) | 1174 1095 1154 (5.3) | 48 52 50 (36) | 193 177 180 (4.5) |
| Own parser, batched lookups, a goroutine per connection | 360 432 484 (28) | 1844 2038 1984 (2.7) | 56 57 62 (30) | 225 208 226 (3.4) |
| Own parser, single lookups, event loops | 375 392 343 (8.2) | 1684 1634 1636 (2.7) | | |
| Own parser, batched lookups, event loops | 448 499 492 (6.3) | invalid | 56 54 56 (5.8) | invalid |

The invalid cells (786-1026 and 86-93) shared their cores with the spinning I/O threads of an idle Valkey.

Second pass (8645abb; the right block rate, but other tenants took CPU time, most of it in the rows marked *):

| Variant | Depth 32, 1 core | Depth 32, 4 cores | Depth 1, 1 core | Depth 1, 4 cores |
|---|---|---|---|---|
| A goroutine per connection * | 348 352 387 (28) | 1197 1264 1366 (3.8) | 46 48 51 (33) | 157 155 161 (4.9) |
| Single lookups | 454 414 452 (5.8) | 1685 2113 2005 (1.9) | | |
| Default time slice | | | 55 65 73 (5.8) | 211 223 274 (3.2) |
| **Kept** * | 636 544 595 (4.9) | 1945 1994 1829 (2.1) | 56 60 54 (6.3) | 231 249 243 (2.4) |

## What each part gains

- **The own parser with batching, against redcon:** 1.7x at depth 32, about 1.2x at depth 1. It also lets the server bound
  each request and reply.
- **Batched lookups** advance 16 chains of cache misses together: 1.3x at depth 32 on 1 core in both passes. No gain was shown
  on 4 cores.
- **Event loops** cut p99 on a saturated core from about 30 ms to 6 ms in both passes. A gain in throughput is not established:
  the first pass shows none at depth 1, and the second is too noisy. They were kept for the tail. A connection joins a loop
  after 32 quick commands and leaves it for anything that could wait, so waits, TLS and other platforms keep the blocking code.
- **A 500 µs time slice** for the loops' threads: p99 during a checkpoint was 2.7 ms against 3.8 ms, in one run each, and
  unchanged otherwise.

## Wrong guesses

- Saving one system call in three was expected to decide depth 1. A request costs about 15 µs here in Valkey and in Epilog
  alike, and the profile is flat, with the kernel's TCP path in most of its top entries. Valkey's I/O threads scale that part
  too, so 2x on 4 cores was not reached. io_uring was not tried.
- "A connection reads its own writes" was not enough. go-redis sends pipelines and single commands on different connections,
  even with a pool of 1, and missed its own write. A write now also waits up to 1 s for the local apply.

## Memory

A reply is complete in memory before any of it is sent. Streaming would avoid the 64 MiB limit, but a stalled client would hold
a view, and an error could not replace half an array. Large buffers have their own budget, not the service's, because an
anonymous reader must not be able to starve writes.
