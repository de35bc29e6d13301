# Temporary blocks beside a rule set

`TestProxiesEnforceABlocklistThroughAnIncident` follows the manual: CI applies a blocklist from git, a detector imports 50,000
expiring blocks, automation writes under the same prefix, and a bad version is rolled back and frozen. Real nginx and HAProxy
are probed throughout, and asked about every address at the end. Three things were wrong for that user.

## Guards were diluted

With 2,100 listed addresses and 10,000 temporary ones, a truncated list that deletes a third of the rule set is 6% of all keys.

- Counting only permanent keys would leave a prefix of temporary blocks, or a rule set from `apply --ttl`, without a guard.
- Measuring each kind against its own kind would refuse the second temporary block under `--max-add-percent 50`.
- Chosen: changes to the rule set are measured against the rule set, and a transaction that changes temporary keys is also
  measured against all keys, as before.

## A rollback owned what it restored

An expiring key belongs to the rule set if a publication put it, which its `mod_index` tells. A rollback puts its own keys and
other writers' at one index, so the next `apply` deleted the restored blocks.

| Option | Why not |
|---|---|
| Never restore other writers' keys | `rollback` would no longer undo `del --prefix` or `apply --prune`. |
| Restore them in a second transaction | The rollback's own freeze, or a guard, refuses it. |
| Record each restored key | A record as large as the keys, sent to every client that plans a change |
| Record their deadlines (chosen) | One number for each transaction that wrote them. Deadlines have nanoseconds, so none is shared with a key of the rule set in practice. |

Ownership at the rollback's target is inferred from the kept versions. A key of a publication that is no longer kept counts as
another writer's, so it lives until its deadline instead of being deleted by the next `apply`.

## A rollback revived lifted blocks

`--to previous` restored the whole state at that index, including a temporary block that its writer had since deleted as a false
positive. A rollback to a version now restores such a key only if one of the undone applied versions removed it. That takes two
more scans for each undone version, and only if such a key is missing. `--to INDEX` still means the whole state.

## A wrong guess in the test

The first run failed: nginx allowed an address just after it had blocked it. The file was right. nginx starts its new workers
before it stops the old ones, so answers go back and forth for a moment after a reload. The probes now assert only what holds in
every file, and the manual mentions the overlap.
