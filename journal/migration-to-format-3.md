# Converting owners, deadlines and versions while the cluster serves

## Problem

Format 2 inferred a key's owner from four side tables, delayed its expiry by a table of clock steps, and found `previous` by comparing
states. Format 3 stores those facts, and the code that inferred them is gone. Old data must get them once, in a fleet that keeps serving,
from a leader that can die at any block. Replicas take no decisions, so the conversion has to go through the log.

The size is in the kept versions. A feed of 1,000,000 entries with a `ttl` has 20,000,000 replaced entries, and each needs its owner and delay.

## Options

| Option | Result |
|---|---|
| Each node converts its store at the switch | Not built. Every node would have to infer the same facts, and would serve nothing meanwhile. |
| Keep the side tables, and infer the facts of old items for ever | Not built. A kept version can be of any age, so the inference could never be deleted. |
| Convert in the log, and refuse rule-set commands until the end | Not built. That is 48 s below, and minutes on narrow links. A feed that is not renewed loses its entries, and nobody can roll back. |
| **Convert in the log, behind a view that already shows the result** | Chosen |

The view wraps the applied state under the leader's unapplied transactions, so evaluation, guards and expiry have no code for old data.
A converted item equals its view. So a step of the migration outdates no large transaction, and takes no lock. Sites use the same view for
`diff` and `rollback --dry-run`, which therefore work while an old voter still leads.

The view is a function of the old tables, which nothing writes any more, and of the marks, which the next `apply` changes. So an early phase saves
the marks, and commands on rule sets wait for it. They wait in the queue for locks, so that a client sees a delay and no error.

| Decision | Why |
|---|---|
| A key is restated without its value | The first plan was a put that names its own indexes. It would have sent every expiring value to every site again. |
| Undo and version records are put again, with their index inside | Their meaning depended on their `ModIndex`. No second operation is needed. |
| Planning runs off the leader's loop, 8 MiB at a time | The scan of a cold store must not delay heartbeats. The loop only compares each key's `ModIndex`. |
| An item whose owner is lost keeps the attributes of format 2 | Every converted deadline is at least 100 ms later, so that needs no flag. One check refuses those items and old items from the log. |
| `previous` is a list of candidates unless two states prove a difference | 2d8a7d4 had 355 lines that recognized unrecorded repeats within tolerances. The proof takes 50. It first ignored every expiring entry that only one state has, and so refused `previous` for any feed with a `ttl` that a program had written with `keep_versions`. It now counts how many of them expiry can explain. |
| Only two versions of a rule set get an input digest | Each takes a scan. An apply that only renews one of the others gets candidates. |

## What we had missed

A rollback of format 2 searched the undo records for pruned temporary keys, and format 3 reads one record for each key. Without a phase that
writes those records, the first rollback after the upgrade would not have put back a pruned block. That phase reads every kept value, and
is most of the wait. Deletions wait too, because one would otherwise lift a block whose record is written afterwards.

That phase first treated every release alike, and the fixture of ca4a3d0 then got a lifted block back: that release recorded no lifts. Its versions now
follow its own rule, which returned only the blocks that an older version had.

The fixtures were first meant to hold `export --index` of each kept version. b42310f and ca4a3d0 answer that only from the log, so their fixtures hold
`rollback --dry-run` to each version instead.

## Measurement

Three voters and one site ran on four cores of a busy machine, once. 2d8a7d4 had applied 1,000,000 keys with a `ttl` 21 times, and replaced a value of 14 MiB.
Each store had 786 MB. The cluster was stopped and started with the new binary, and a writer put about 33 keys a second under the same prefix.

| | |
|---|---|
| Removed keys; versions; keys; kept values | 5.6 s; 1.8 s; 6.1 s; 34.9 s |
| Elections | None |
| 1,577 puts: median, p99, maximum | 7, 57 and 130 ms; no error |
| Largest staleness of any node | 313 ms |
| Compressed log | 45 MB |
| Peak anonymous memory: leader, other voters, site | 1,023, 977 and 791 MiB. The followers run no migration, so all but about 50 MiB is the store's own. |
| Stores after three further transactions of 1,000,000 keys | 1.0 to 1.2 GB |

Afterwards `verify` passed. The same `apply` counted as a repeat, `rollback --to previous` restored the version before it, and a rollback to the second oldest version worked.

## Tests

`test/upgrade/generate` writes a data directory, a backup and about 100 answers with each released binary. `test/upgrade` repeats those queries. All of 2d8a7d4's
answers are the same, apart from the delay that it added to a restored `expires_at`. Five of the older ones differ on purpose, and the test lists them.

`leader/migration` kills the leader after each block, and compares the view and the result with those of an undisturbed run. It also sends seeded
requests during each phase. Its oracle is a cluster that gets them after its migration.
