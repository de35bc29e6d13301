# Large transactions on a prefix that others write

## Problem

At b42310f any write to a versioned prefix aborted a large transaction there. It was then staged again from the start,
under the leader's only lock. For 80 MB that took 48 s, and the lock had effects far beyond its keys:

- Waiting writes counted toward the leader's limit of 16,384, so at 300 puts/s they soon got every other write refused.
- They were queued before admission and kept after their clients had timed out: 3 GB in 22 s with values of 4 MiB.
- Expiry stopped everywhere, and no other large transaction could take the lock.

## Options

| Design | Result at 3,000 changes/s on the same prefix |
|---|---|
| Keep the design, and only bound the queue | Not built: the prefix would still be closed for the whole second staging. |
| Stage the request's operations without a lock, and the undo records under it | 80 MB of new keys: every change committed. 80 MB over existing keys: 69.5% committed, and unrelated writes waited 2.4 s. |
| Stage the undo records without the lock too, and patch them under it | Chosen; see below. |

The third design needed three changes to the undo records.

- Their keys held the version's number, which every concurrent write takes. A job now names them by its own ID.
- They were cut by size, so one changed entry moved every later boundary. They now also end at keys chosen by hash.
- An edit of an applied version shares its records' keys with other edits. If another edit writes one first, the staging
  would overwrite it with a later index. The patch then puts it again, with the original index in the value.

A staged user operation cannot be taken back, because watchers would see it. If one becomes wrong, as when a condition
changes the branch, the staging is aborted and the transaction is staged under the lock. A large patch is staged in a
further round without the lock only if it is at most half of the previous round, so the total stays bounded.

## What went wrong on the way

- Releasing the lock sent all waiting writes into the log at once. Admission is charged when a block is sealed, so that
  would have got unrelated writes refused for seconds. They now resume within half of the admitted burst.
- The twentieth write after a large version drops its undo records, which exceeds the inline budget. Every write behind
  it saw the same state and became a job too, until the 64 slots were full: 20 of 100 writes committed in a test. A small
  request now takes its lock as soon as it becomes a job, so the others wait for it.
- A forwarding node throttles a token after any `overloaded`, so a full lock queue would also refuse that token's other
  writes. That is the likely cause of the 2.4 s above. This refusal no longer throttles small writes.
- Dropping a job as soon as its client leaves would make a transaction that outlasts one client timeout impossible. A job
  with a request ID waits for a retry as long as it had run, up to 5 s.

## Real processes

    go test ./test/scale -run '^$' -bench WritesThroughFaults -benchtime 1x -v

Five voters and one replica run on loopback with the production admission limits. The replica receives 3,000 changes/s
for a versioned prefix, without retries: half are new keys with a `ttl` of 5 s, and the rest are puts and deletes of
skewed keys. The same token sends 50 writes/s to another prefix, which are retried. Their wait counts from when a majority
is up. The 32 cores were shared with other work at a load average of 80 to 300. Each cell lists three runs; the first
preceded the change to throttling.

| Phase | Longest wait of an unrelated write, s | Changes committed, % | b42310f, one run |
|---|---|---|---|
| Steady | 0.20, 0.09, 0.21 | 100, 100, 100 | 15.7 s, 30%: it fell behind without any fault |
| Leader killed | 0.54, 0.62, 0.91 | 100, 100, 100 | 0.82 s, 97% |
| Two followers paused for 5 s | 0.29, 0.13, 0.19 | 100, 100, 100 | 0.04 s, 100% |
| Leader killed and two paused for 1.5 s | 0.94, 0.49, 1.12 | 100, 100, 100 | 17.2 s, 5%, no recovery |
| 80 MB of new keys (30 to 42 s) | 2.30, 0.33, 0.25 | 97.3, 100, 100 | It timed out, which ended the run |
| 80 MB over those keys (63 to 72 s) | 0.59, 1.91, 0.12 | 100, 96.9, 100 | |
| 80 MB over an applied version (62 to 76 s) | 0.73, 1.99, 0.63 | 100, 98.0, 100 | |

After every phase all changes committed again, and at the end every key with a `ttl` was gone and `verify` passed. The
three phases that lost 2 to 3% were not traced; they ran at load averages from 100 to 300.

The concurrent changes in this test touch other keys than the large transaction. If they rewrite much of what it
overwrites, the patch approaches the size of the undo records, and the prefix is closed while that is staged.

With four clients that put 4 MiB values with a timeout of 100 ms beside a 110 MB transaction, the leader now grows by
130 MiB in 22 s, and each put gets `overloaded`.
