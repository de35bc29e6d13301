# Operations on a million keys

`apply` and `rollback` of a million keys were slow, [mostly in the server](rule-set-speed.md).

## Changes

- **Undo records.** A prefix that keeps versions logged one undo record for each changed key, so a million changes were two
  million operations: 6.7 s at the admission limit of `epilog dev`, and 20 s at a fleet's. Records now hold 16 KiB of entries
  in key order and are named by their last key, so a scan can still start anywhere. This accounts for most of the change in the
  first rows below, as 3.3 s is what the limit predicts. Deleting a huge versioned prefix had no bound on the leader's memory; it now has one.
- **Fragments were decoded twice** to find the operations of a large transaction in the log. One backward pass now keeps the relevant ones.
- **Watchers decoded blocks that could not concern them.** The layers know whether a range changed, so those blocks are skipped,
  but only since the last checkpoint. An index by key for the older log would cost every replica CPU for a rare command; not built.

The last two act on `history` together with the first, and were not timed apart.

## Figures

Seconds, from the commands in [docs/reference/large-operations.md](../docs/reference/large-operations.md), with 3 voters and 1 replica. The million-key runs
alternated on an idle 32-core machine. The 100-key column is one run on a busy one.

| Command | 100 keys | 1,000,000, before | 1,000,000, after |
|---|---|---|---|
| `apply`, new prefix | 0.08 | 17.2, 13.4, 13.3 | 8.5, 8.8, 9.2 |
| `apply`, all changed | 0.10 | 15.5, 14.9, 13.7 | 11.5, 13.5, 12.4 |
| `rollback` | 0.10 | 13.6, 13.5, 14.6 | 10.8, 10.5, 10.4 |
| `history` of those three commits | 0.06 | 3.8, 3.7, 4.1 | 1.8, 1.7, 2.4 |
| `history` of another prefix | 0.07 | 3.0, 3.0, 3.1 | 1.2, 1.4, 1.2 |
| `apply`, no difference | 0.10 | | 3.7, 4.0, 3.7 |
| `diff`, all changed | 0.10 | | 8.2, 9.1, 8.3 |
| `import` | 0.12 | | 9.0, 9.0, 8.7 |
| `export` | 0.09 | | 2.5, 3.3, 2.1 |
| `rollback`, beyond the log | 0.11 | | 10.5 |
| `history`, beyond the log | 0.07 | | 0.04 |

The earlier build's runs left out the commands without a figure. Of the remaining time, 3.3 s is the admission limit and 3.7 s is
reading and comparing. No part of the server's profile exceeds a fifth.

One run each, on the busy machine:

- A 100,000-key rule set was applied, replaced and rolled back on 5 voters and 6 replicas. None of 18,792 scans and reads saw a mixture.
- While a million keys expired together on 3 voters and 3 replicas, the slowest of 164 other commits reached every node in 96 ms.
