# `--to previous` kept a bad file that was applied again over a manual fix

**Found by** an independent tester (a model).

**How it showed.** Automation applied a bad file again after a `put` had fixed it. `rollback --to previous --freeze` changed no key, and froze the bad rules.

**Cause.** A repeat was recognized only at its commit, from what it changed. An `apply` that reverts an edit changes keys, although its result is the preceding version.

**Failed attempt.** In commit c149d16, the rollback compared the rule sets of consecutive versions from their undo records, and skipped equal ones. A second tester (a model) found three new bugs in it, all in plain use:

- It scanned the prefix for each pair of versions while it held the prefix's lock. With 300,000 keys that took 53 s, and writes under the prefix failed meanwhile.
- The records lack the keys that have expired. So a version that had only added such a key counted as equal, and `previous` went back two versions without asking.
- It had to guess each `ttl` from a deadline, and took 9m20s for 10m.

Those are worse than a rollback that reports no change and can be repeated, so the comparison was removed.

**Fix.** At its commit, an `apply` compares its result with the preceding applied version. Only the keys that it or an edit has changed can differ, and the edits' undo records hold their applied values.
Entries with a `ttl` are compared by their digest. A rollback only reads the stored flag, and an added key is seen before it can expire.

**Rejected.** A digest of the whole input. It changes when an `expires_at` entry of the same file lapses, and neither a rollback to an index nor a version of the third release has one.

**Two more cases.** The reference model now applies files again, and its pruning applies put nested keys. In 2 of 250 seeds it showed that a rollback did not take the digest of the version that it restored:
for a nested rule set, and if an edit had replaced an `expires_at` entry. It now does. To tell those entries apart, the deadline of a `ttl` entry is never a whole microsecond.

**Cost.** After edits, an `apply` reads one undo record for each edited or missing key that it changes, up to the first difference. After an `apply` that reverts a bad edit, `previous` goes back one version, as it does before that `apply`.

**Tests.** `TestPreviousSkipsAnApplyThatOnlyRevertsEdits`, `TestApplyIsARepeatExactlyIfItRestoresThePrecedingVersion`, `TestPreviousSkipsANestedRenewalAfterAnOuterRollback` and `TestTTLDigestIsDroppedOnlyAfterAnEditOfItsEntries`.
