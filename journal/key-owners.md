# Who owns a key, and what may remove it

This follows [temporary blocks](temporary-blocks.md). Five things removed a key that should have stayed, or kept one that should have gone.

## keep_permanent ignored the order of operations

`delete_prefix` followed by a put with a `ttl` was acknowledged, and the key was gone: the put was skipped because the key had been
permanent before the transaction. Subtracting the deleted keys fixes that case, but not a permanent put followed by an expiring one.
Each expiring put is now judged against the net effect of all operations without an expiry. Including the later ones is harmless, since
they override the put anyway, and it needs no search by position. A test compares 2,000 random transactions with a loop that applies them one by one.

## Expiry passed every guard

`apply --ttl 2s` over a guarded blocklist changed no value, and the expiry itself is never checked. Giving a permanent key an expiry now counts
as a deletion. A percentage cannot protect a single key from one `SETEX`, so in a rule set only a publication may do it at all.

| Option for another writer's put | Why not |
|---|---|
| Skip it, as `import` does | `SETEX` would answer OK and store nothing. |
| Restore the permanent value at the deadline | A second value for each key, in every format |
| Refuse it (chosen) | Automation must accept an error for an address that is already blocked for good. |

Shortening the deadline of a key that already expires is not counted. A complete publication moves each deadline by its latency, so that
would need a tolerance, and repeated small steps would pass it.

## A rollback guessed the owners at its target

An expiring key is the rule set's if a publication has its `mod_index`. The leader forgot such an index once no stored key had it, and the client
added the indexes of the kept versions. An entry with `expires_at` is not rewritten, so its index outlives those. The deadlines that mark restored
blocks were forgotten in the same way, and then `apply` deleted another writer's block.

| Option | Why not |
|---|---|
| Copy both lists into each version | A feed applied each minute with 30-day deadlines has up to 43,200 live indexes, times 20 to 200 versions. |
| Keep an index until its last deadline | It grows without bound under a long `ttl`. |
| An owner bit in each item | A new block and chunk format |
| Each publication records what it retires (chosen) | Usually one index. The last 200 records are kept. |

The union of the current and the retired lists classifies any item of those 200 publications, because an index is never reused. An index in the log can be older
than that; its keys then count as temporary blocks, and live until their deadlines. Versions from before this change have no record, and are treated as before.

Reading the code for the model test showed another way to the wrong owner: an entry equal to a stored key was "unchanged", so the key kept its
owner although the input should win. An expiring key is now rewritten whenever its owner must change.

## Planning a rollback scanned every later version twice

To tell a lifted block from a pruned one, the client compared the states before and after each undone version. The undo records already say which
version removed an item, so the node now merges those and returns the keys. A flag on the versions that removed blocks would have been less code, but a
scheduled `apply --prune` sets it on all of them, and older versions lack it.

| `rollback --to TAG --dry-run`: 200,000 keys, 19 later versions of 200 changes, one lifted block | Four alternating runs, on a shared machine |
|---|---|
| Before | 4.67 to 4.81 s |
| After | 0.33 to 0.39 s |

The first draft read only the applied versions' records, so a block that was pruned, restored and then lifted came back at the next rollback. The
records that edits write for their base version settle that. One case remains: a block that is pruned, put again and lifted, with no version in between, left no lasting record, and came back. The last section fixes it.

## apply deleted a permanent key that was added by hand

It now names such keys and asks. `mod_index` alone would also name the keys whose value was edited, and a creation index would miss a temporary block that was made
permanent. So the candidates are compared with the last applied version, which costs one scan, and only if there are any.

A key can also be added while the command waits for an answer. A new condition at the leader would be exact, but an older leader could not decode it. The first attempt is
therefore always conditional. If it fails, the client looks for new permanent keys before it sends the unconditional one. A key is missed only if another write failed the first attempt and the key
arrives during the second.

## What each fix contributes

`TestOwnersMatchTheModel` runs 6 seeds of 150 random applies, rollbacks, blocks and edits against a map of owners. It also passed 100 seeds.

| Fix removed | Seeds that fail |
|---|---|
| Retired indexes and deadlines | 6 |
| Retired deadlines only | 6 |
| Rewriting an equal key whose owner changes | 3 |
| Reading the records of edits | 1 |
| Deleting a lifted block that an undone version listed | 0, so `TestRollbackDoesNotReviveALiftedBlock` covers it |

## Changes after a review

- **A shortened lifetime counts as a deletion.** `apply --ttl 2s` still emptied a guarded feed whose keys had a week left. The tolerance is half of the
  remaining lifetime. Repeated steps pass it, as repeated small deletions pass a percentage. Temporary blocks are exempt, since their writers renew them with any `ttl`.
- **A key that arrives during the second attempt is reported.** `apply` reads the state just before its commit, and exits with code 9 if it removed one. More
  conditional attempts would let a stream of edits fail every `apply`.
- **An outer `rollback --prune` refuses a nested rule set's expiring keys.** It restored them as temporary blocks, which the nested `apply` then kept. To
  restore their owners, the commit would have to be a publication of every nested rule set too. The message gives the two rollbacks that do it.

## A block that is pruned, put again and lifted

The deletion was recorded only in its own version, which 20 more edits displace.

| Option | Why not |
|---|---|
| Also read the kept edits' records | Right for only 20 transactions |
| Refuse the rollback once an edit is gone | That is the usual case under automation, and the alternative, `--to INDEX`, restores every lifted block. |
| Look up each deleted key in the applied versions' records | Up to 200 seeks for each key, on the leader |
| Keep every lift until its base version is dropped | It grows without bound on a prefix that is never applied again. |
| The same, but only until the last deadline of any key that an applied version removed (chosen) | One more number in each version |

A base version has one record for each key, so a lift after another edit of that key has none of its own. Any such record therefore keeps the block
from returning. The cost: a block that an `apply` replaced does not return if someone edited the new key. The model test now also puts and lifts a
block in one step. Without the fix, 2 of its 6 seeds fail; with it, 100 seeds pass.
