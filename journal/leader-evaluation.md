# Evaluating writes at the leader

[leader-backlog.md](leader-backlog.md) and [large-transaction-locks.md](large-transaction-locks.md) replace the layers and
the single lock described here.

## Problem

Blocks hold effects, so the leader decides conditions, rights, guards and expiry against its applied state plus its own
blocks in flight. At 3,000 changes/s and a 60 ms commit that is about 180 changes; during an import it is a million. An
urgent one-key write must not wait for any of the large work.

## Reading through transactions in flight

Three designs were weighed on paper. Only the third was built.

| Design | Why not, or why |
|---|---|
| One B-tree of pending items | Each put needs a store lookup for its version and create index, a page fault on a cold voter (170-210 µs in `experiments/storage`). Committing a staged million-key transaction means a million inserts on the sequencing goroutine. |
| No overlay: defer a request that reads a key in flight | A delete reads its key, because only a modifying transaction takes an index. With skewed keys the hottest key is always in flight, so its deletes starve. |
| One sorted write set for each transaction, read as layers | Sorting happens on the request's own goroutine. Sequencing appends one pointer, whatever the size. A put reads nothing. A read visits every layer, which `maxWaitingCount` bounds. |

## Expensive requests

Size does not predict cost: `apply` of one changed key carries a condition over the whole prefix. So every small request
is first tried inline under a budget of 1,000 item reads, and becomes a background job only if it exceeds it.

A job uses optimistic concurrency control. Its first attempt blocks nobody. If a write lands in the ranges that it read,
its staging is aborted and it runs again under a lock that defers writes to those ranges. Evaluating before staging,
not only at the final record, means that a rule set that a guard refuses never travels to 900 sites.

The cost is that a large write into a versioned or share-guarded prefix that others are writing holds those writers up
for its second staging. Writes to other prefixes never wait. `apply` does not reach that case, because a concurrent
write fails its condition.

A percentage guard needs no key counter: the scan stops as soon as enough keys exist to allow the change, 10 keys for
one deletion at 10%.

## A wrong first format

The first block format allowed one 16 MiB value in one block. A relay forwards whole blocks, and at 200 Mbit/s with five
children that is more than 3 s at each hop, with every later commit behind it. Values now span 128 KiB fragments.

## Admission

Bytes and keys are both converted to the time that they take at the limit, and one virtual clock for the log and one for
each token do the rest. Bytes are charged after compression, when the block is sealed, so incompressible values cost
what they really cost. Staging and expiry take only capacity that ordinary writes leave.

## Block time

Request IDs, retention and expiry all use the time in blocks. Taking it from the leader's wall clock would let a clock
that is an hour ahead expire keys early and drop request IDs inside their 10 minutes. A voter therefore continues the
log's own time with its monotonic clock and slews toward its wall clock by at most 10%.
