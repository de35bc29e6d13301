# The leader decides an apply or a rollback

This replaces the parts of [rule-set-publication.md](rule-set-publication.md) and [key-owners.md](key-owners.md) in which the command decides.

## Problem

The command read the owners, the keys and the target at up to three indexes, sent a difference, and the leader committed it on a fourth state under a condition that saw only permanent keys.
Two rounds of special cases each left a race. Testers lost 19,999 of 20,000 keys to one, and 38 of 52 acknowledged blocks to another.

## Options

| Option | Why not |
|---|---|
| An exact condition on the whole prefix, and a retry | It never commits beside automation, which is when a rollback is needed. |
| The command sends the whole target of a rollback | It still picks `previous` and the blocks from an older state. No serial order explains a target that was chosen before a concurrent apply, and a repeat cannot reuse its request ID. |
| **The request holds the intent and the confirmations** | Chosen. |

## Design

One `policy.Planner` decides each key from its stored state, its owner and its entry. The leader runs it at the commit. The command runs it only for `diff` and for the questions on a terminal, and
prints the counts that the leader returns.

- **An apply** may omit its unchanged keys. That is only an encoding: the leader rebuilds the whole input from the stored keys, and checks a hash of those. If one has changed, the command sends all.
- **A rollback** names its target. A stored key that is no newer than the target is part of it, and the undo records hold the rest.
- **An index that is only in the log** cannot be read by the sequencer, which does no I/O. The leader asks for it, and the receiving node attaches the keys under the same request ID.
- **`--dry-run`** runs the same code on a node.

## Rolling upgrade

The intent is an extension of the forwarded request. It follows the old encoding, whose decoder has always refused trailing bytes, so an older leader applies nothing and the forwarding node says why.
Falling back to the old request would have kept every race, silently. With real binaries of 9de40e7, the old command worked through a new site and against new voters, the new command was refused until
the voters were upgraded, and it then rolled back a version that the old release had written. The version records gain three members that older nodes ignore.

## Cost

- The new `apply` and `rollback` need an upgraded node and leader.
- An `apply` that changes nothing is now a request to the leader, so it needs the right to write.
- A change to any unchanged key during an `apply`, expiry included, costs a second request with the whole input.
- Deadlines are now exact. The first `apply` after the upgrade rewrites the keys with `expires_at` once, because the stored ones had drifted.

One run of each, with 1,000,000 keys, one voter and one site, on a shared machine at a load average near 47. The times are in seconds, and rough.

| Command | 9de40e7 | Now |
|---|---|---|
| First `apply` | 7.5 | 8.6 |
| `apply` without changes | 1.2 | 2.0 |
| `apply` of one change, and its rollback | 1.8, 2.0 | 1.9, 0.5 |
| `apply` of all values, and its rollback | 8.0, 10.7 | 9.8, 7.4 |
| That rollback with `--dry-run` | 3.1 | 6.1 |
| Rollback of `del --prefix` | 8.7 | 6.1 |

The voter's peak memory was 1.2 GiB in both. `TestOwnersMatchTheModel` also passed 80 seeds.
