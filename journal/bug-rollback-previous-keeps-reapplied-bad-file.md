# `--to previous` kept a bad file that was applied again over a manual fix

**Found by** an independent tester (a model).

**How it showed.** Automation applied a bad file again after a `put` had fixed it. `rollback --to previous --freeze` changed no key, and froze the bad rules.

**Cause.** A repeat was recognized only at its commit, from what it changed. An `apply` that reverts an edit changes keys, although its result is the preceding version.

**Failed attempt.** In commit c149d16, the rollback compared the rule sets of consecutive versions from their undo records, and skipped equal ones. A second tester (a model) found three new bugs in it, all in plain use:

- It scanned the prefix for each pair of versions while it held the prefix's lock. With 300,000 keys that took 53 s, and writes under the prefix failed meanwhile.
- The records lack the keys that have expired. So a version that had only added such a key counted as equal, and `previous` went back two versions without asking.
- It had to guess each `ttl` from a deadline, and took 9m20s for 10m.

Those are worse than a rollback that reports no change and can be repeated, so the comparison was removed.

**Still open.** Not yet tried: each version could store a digest of its whole input, as it does for its `ttl` entries. That needs no scan and no guess.

**Test.** `TestPreviousSkipsAnApplyThatOnlyRevertsEdits` is expected to fail.
