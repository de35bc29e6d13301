# A leader whose work does not grow with its backlog

## Problem

At b42310f the leader kept one write set for each unapplied transaction, and every read visited all of them
([leader-evaluation.md](leader-evaluation.md)). A plain put reads nothing, so every benchmark looked fine. A delete, a
condition, a guard and any write to a versioned prefix do read. For those a backlog of n writes cost n², and requests
whose clients had timed out were still evaluated, so the backlog never drained. One failover at 3,000 puts/s on a
versioned prefix stopped all writes for as long as the load lasted.

The wrong guess was that a limit of 16,384 waiting writes made the scan of layers harmless. It only moved the cost of one
read to milliseconds, where the rated load allows 0.3 ms for a whole write.

## Options

| Design | Result |
|---|---|
| A B-tree of complete pending items | Not built. Every put would need a store lookup for its version, and a staged million keys a million inserts in the loop. |
| A B-tree of pending operations by key and order | Not built. Range deletions need a second structure, and large transactions a third. |
| Merge neighbouring layers like a binary counter | Chosen. The code that reads a layer stays, and layers remain immutable, so a background evaluation copies a few pointers. |

Two details took thought.

- The store applies a prefix of the backlog, which can end inside a merged layer. So a merged layer keeps its two halves
  and is split without copying.
- The usual rule, to merge while the older layer is at most twice the newer, would merge those split halves again at the
  next write, at linear cost each time. Only layers of equally many transactions merge.

Merging waits for the first read, or for 8,192 entries, so plain puts rarely pay for it. With 3,000 versioned puts
unapplied, a read visited 6,000 layers and now visits at most 14.

## Bounding one request

The inline budget counted the items that a scan yielded. It missed deleted keys in the store and in pending layers, and
the bytes of large values, whose checksums are verified. `kv.Budget` counts all three. It is also how a background
evaluation is cancelled: 4,000 conditions over 200,000 keys kept the old leader from exiting for over 40 s after
SIGTERM. It now exits after 6.9 s, of which 6 s is the listeners' drain timeout.

The expiry queue had an entry for each put with a `ttl`, so renewing one key grew it for ten minutes: 100 MB in a test
with 4 KiB keys. A scan of the store now replaces the queue once it has grown by 32 MiB, or by the size of the last scan.

## Measurements

`go test ./internal/leader/sequencer -run '^$' -bench . -cpu 8` runs the sequencer on a real store without Raft; `Backlog` needs
`-benchtime 1x`. Three alternating runs of each build follow. The 32 cores were shared with other work at a load average
of 80 to 260, so only large differences mean anything.

| Benchmark | b42310f | Now |
|---|---|---|
| 15,000 deletes/s at 100 ms commit latency: committed | 6%, 76%, 2% | 100%, 100%, 100% |
| The same: p99 | 10 s, 6.4 s, 10 s | 419, 237, 152 ms |
| 15,000 puts/s: p99 | 186, 115, 1,648 ms | 158, 417, 198 ms |
| 15,000 versioned puts/s: committed | No result before a 100 s timeout, three times | 56%, 70%, 100% |
| A put beside a repeated scan of 900,000 deleted keys | 1,086, 356, 2,772 ms | 5.1, 2.4, 2.3 ms |
| A plain put with 256 writers | 19, 25, 49 µs | 23, 13, 38 µs |

A versioned put takes about 45 µs of the loop, mostly for reading and decoding version records. So 15,000/s, five times
the rated load, needs two thirds of a core, which the loop did not get in two of the runs. Any cost for plain puts is
hidden by the noise, and needs a quiet machine.

[large-transaction-locks.md](large-transaction-locks.md) has the test on real processes.
