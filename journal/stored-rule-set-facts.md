# Storing the owner, the previous version and the last change

This replaces the inference of [key-owners](key-owners.md) and [temporary-blocks](temporary-blocks.md).
[docs/ownership.md](../docs/ownership.md) is the result, and was written before the code.

## The problem

Three facts were inferred. A key's owner came from four side tables and from `deadline%1000`. The previous version came from comparing
past states. A condition came from whichever undo records were still kept. Over 30 entries of this journal each added a rule for one failing case,
and independent testers still found seven faults in plain use. The worst: a feed that listed an address and dropped it again lifted an
emergency block of 24 hours, a rollback put an 8 s block in place of a feed's entry, and 21 runs of one feed discarded the last good version.

The first two were no slips in the inference. A key had one value, and two writers wanted it for different times, so any rule lost one of them.

## Two values for one key

| Which value readers see | Why not |
|---|---|
| The one that ends later, so that nothing is ever put back | `put --ttl 5m` over a feed's entry would be acknowledged and invisible. |
| Always the temporary one, unless the entry is permanent | It needs no stored order. But `apply` would no longer show its input, and each temporary put would outdate a staged put of a large feed, which cannot be withdrawn. |
| The last one written (chosen) | A rollback needs a rule of its own: it leaves a temporary value on top. |

The hidden value is a system record, so reads, watches and the stores did not change. A permanent entry is never hidden: `put --ttl` on one
is still refused, because programs were told to expect that.

**Revealing a value needed a version.** The first design had expiry only put the hidden value back. That put has a new `mod_index`, so the
value was missing from every state in which it had been hidden, and a rollback to one would have deleted the entry. Keeping its first index
would make a watcher's revision go back. So that expiry is recorded as an edit, and hidden values have undo records like visible ones.
Expiry is never staged, and a block holds 4 MiB, which gives the limit of 256 KiB for a value that an expiring one hides: it is copied for up to 8 marks.

**A pruned value is stored too,** in the same record, with the index that removed it. Any `del` or `put --ttl` of the key forgets it. That is the whole
of "a lifted block stays lifted", which had needed extra undo records and a deadline carried through every version.

Guards judge the two values, and not the operations. Otherwise dropping an entry above a temporary value would look like a put and pass
`--max-delete-percent`, and a rollback could hide a protected network beneath a block for expiry to reveal unchecked.

## Repeats

| Option | Why not |
|---|---|
| A repeat is an edit | Edits are dropped after 20, so `previous` would lose the renewed deadlines, and restore a feed that had expired. The first would also write a record for each key. |
| Keep repeats, but do not count them | Each holds a copy of the feed, without bound. |
| A repeat replaces the preceding repeat (chosen) | The states between a version and its latest repeat are not kept. |

The first repeat holds the only copy of the version's own entries, so its undo records pass from each repeat to the next. Tags pass on as well.
Otherwise `--to good` would restore deadlines that passed long ago.

Two wrong guesses, both found by tests. A rollback first took the input of whichever repeat was the newest at its target, which may have been
dropped; the seeded model found that at its 13th seed, and the latest repeat now stands for all. It also took that input when the target had edits. Applying the
file again was then a repeat, and `previous` skipped the restored state. Each version now stores the last change before it.

## Conditions

The last change of a prefix is the `mod_index` of one record, since a transaction does not know its own index. Marks and unmarks are not copied into the
records of the prefixes that they overlap: an unmark is planned on any node, which cannot see the leader's marks. The condition instead reads the
mark's `create_index`, and a record that the unmark leaves. That record also keeps hidden values working after an unmark, without a lookup for
every write in the store.

`not_published_since` does not use the last change. `apply` always sends it, and would fail whenever automation edited one key.

## What it cost

`leader/versions`, `leader/policy` and `leader/logtime` went from 4,790 to 4,461 lines, with the hidden values included. With 1,000,000 keys, one voter
and one replica on 4 shared cores, three alternating runs each, in seconds:

| | Before | After |
|---|---|---|
| First `apply` | 9.1, 9.1, 9.4 | 9.1, 9.3, 9.6 |
| The same file again | 1.8, 1.8, 1.8 | 2.2, 1.8, 2.1 |
| Every value changed | 10.2, 10.5, 10.6 | 10.5, 11.0, 11.2 |
| `rollback --to previous` | 8.3, 8.6, 9.1 | 9.1, 9.4, 9.4 |

The second column also has the new encodings and clocks, so not all of the difference is from this change.

A client's own rollback, with `restored_index`, no longer passes a guard. Verifying its claim meant comparing its operations with the undo
records, with a tolerance for deadlines. `rollback_to` needs no claim.

## The size of the three packages

The goal was fewer lines in `versions`, `policy` and `logtime` than the 4,790 of 2d8a7d4, without tests and without `policy/schema`. **It is missed: 4,924.** They had grown to 5,112.
Commit 02ae0057 removed what was written twice: two merge joins and a union of ranges that `writeset` and `kv` already had, separate code for hidden and for removed values,
four checks for an empty table, and three loops that copy rules. A write under a marked prefix takes 0.25 µs and two allocations more; scans and replacements take the same time.
No exported name is unused. These files hold what 2d8a7d4 could not do:

| Part | Files | Lines |
|---|---|---|
| A staged publication continues beside temporary writes | `policy/temporary.go`, `versions/draft.go` | 152 |
| Completing a rollout | `policy/rollout.go` | 108 |
| Building a million operations once | `policy/userops.go` | 60 |
| No rollback revives a key after a backward clock step | `versions/clocksteps.go` | 53 |
| References in place of undo records | `versions/reference.go` | 52 |

Without those 425 lines the packages have 4,499. The inference of owners and previous versions has left them, but not the product: `leader/migration`, with 1,098 lines, runs it once on data of formats 1 and 2.

Two further cuts would change behavior. `StepCounts` looks like a second cache beside `countedKeyCache`, but without it each step of a Redis pipeline counts its keys again.
And a version of format 2 whose input is uncertain needs `PreviousCandidates`, or `rollback --to previous` would have to guess.
