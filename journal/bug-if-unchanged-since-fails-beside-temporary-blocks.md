# Temporary blocks made `apply --if-unchanged-since` fail after a long review

**Found by** an independent tester (a model).

**How it showed.** The reviewed index had left the log, and 20 temporary blocks had followed it. The command exited with code 3, although the rule set was unchanged.

**Cause.** It read the prefix at exactly that index, which the blocks had displaced from the kept versions.

**Fix.** An edit of only temporary blocks and nested rule sets records the index of the last change of the rule set's own keys. If that is not after the reviewed index, the command
compares with the newest state. The leader checks the condition against the reviewed index, as before.

**Rejected.** Comparing with the applied version before that index would miss the deletion of a key that was added between the two.

**Cost.** One more field in such an edit's version record, which earlier releases ignore, and one search of the marks for most other edits.
If the rule set has changed, with `--prune`, or after an edit that an earlier release's leader recorded, the exit code is still 3.

**Tests.** `TestIfUnchangedSinceOutlivesTheLogBesideKeptKeys`. The tester's script passes.
