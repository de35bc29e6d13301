# Publishing a rule set among other writers

## Problem

`apply` and `rollback` read the prefix, sent the difference, and required that nothing under the prefix had changed in
between. With 100,000 keys the read takes long enough that ten writes a second, or ten expiries, always broke the
condition. So `rollback --freeze` failed in the incident that it exists for. When it did commit, it deleted whatever else
was under the prefix: an attack's temporary blocks, or another team's rule set. And because every transaction was a
version, twenty single puts displaced the good one.

## Who takes the difference

| Option | Why not |
|---|---|
| Retry in the client | Each attempt is as slow as the first, so it never wins. |
| Freeze first, then roll back with an override | Two commits, so a failure leaves the bad set frozen. It needs an administrator, and does nothing for `apply`. |
| Send the difference without a condition | A key that automation overwrote meanwhile keeps the wrong value. |
| Always send the whole set | Correct, but a one-key change uploads and forwards up to 256 MiB. |
| **Send the difference on a condition, then the whole set** | Chosen. |

The condition covers only the rule set's own keys, so an attack that adds expiring blocks does not even cause the second
attempt. The leader evaluates the whole set as any large transaction, and guards, freezes and versions see the resulting
difference. One thing was overlooked at first: a token's write rate was charged for the keys sent, so one fallback of
100,000 unchanged keys would have locked a token of 1,000 keys/s out for 100 s. It is now charged for the difference.

Two applies that race still conflict. Nobody can tell which of them should win, and a late apply must not undo a rollback.

## Whose key it is

Items have no author, and adding one would change the store's format and size. But every publication has an index, so an
expiring key is the rule set's own exactly if its `mod_index` is that of a publication. The leader keeps the list of such
indexes that still have live keys. For data of the first release, the mark's own `mod_index` is the last apply.

Treating every expiring key as foreign was simpler, but then a line removed from a list applied with `--ttl` stays
blocked. The same index test was considered for nested rule sets and is wrong there: after a rule set is split, its
unchanged keys still carry the outer publication's index. A nested prefix is therefore always foreign.

The cost: a rollback that restores another writer's deleted expiring key owns it afterwards.

## Keeping applied versions

| Option | Why not |
|---|---|
| Keep every edit since the oldest applied version | Unbounded: 3,000 writes a second. |
| Merge an edit into a summary when it leaves the last twenty | A single put can then have to rewrite a million entries. |
| A second chain of undo records for applied versions | Each apply logs the old values twice. |
| **Store each replaced item once, with the version that needs it longest** | Chosen. |

An item whose `mod_index` is at most that of the last applied version is being replaced for the first time since, so
that needs no lookup. Such items get one record each under the applied version, which bounds them by its size. Keys added
by edits need no lasting record, because a scan drops items newer than its index. The encoding of records is unchanged,
and old versions read as applied ones.

The cost: a bulk edit of applied keys, such as `import` over a rule set, writes a record per key instead of packed ones.
That made `del --prefix` of a million applied keys take 6.0 s instead of 0.7 s. A transaction that deletes the whole prefix
is now an applied version, which is packed, and which is also what `rollback --to previous` should undo.

## Rollbacks and guards

A flag that skips guards would be an override for every writer. The leader compares the transaction with the kept state
instead. A guard set after the undone change still applies, since it may exist to keep exactly the old values out.

`rollback --to previous` twice could toggle between two versions. That would reinstall the bad set when a second operator,
or a retry, repeats the command. It goes further back instead, and asks first.

## Results

Real processes on loopback, on a shared machine with a load average of 50 to 80, so the times are rough.

| Case | First release | Now |
|---|---|---|
| `apply` of 20,000 keys while an attack adds 50,000 expiring blocks and automation overwrites ten keys | Exit 4 | First attempt; every block kept |
| `rollback --freeze` of 100,000 keys under the same writers | Exit 4 | First attempt, 1.8 s |
| `apply`, 200,000 values changed, no other writer (two alternating runs) | 2.96, 2.91 s | 3.52, 3.61 s |
| `rollback` of the same | 2.50, 2.39 s | 2.62, 2.68 s |
| Replacing a million keys by a million others | Refused: one operation over the limit | 13.0 s |

The slower uncontended apply is probably the leader's own comparison, which was not profiled.
