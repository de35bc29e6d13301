# Temporary blocks can make `apply --if-unchanged-since` fail (open)

**Found by** an independent tester (a model).

**How it showed.** The reviewed index had left the log, and 20 temporary blocks had followed it. The command exited with code 3, although the rule set was unchanged.

**Cause.** It read the prefix at exactly that index, which the blocks had displaced from the kept versions.

**Failed attempt.** An edit of only temporary blocks and nested rule sets recorded the index of the last change of the rule set's own keys, and the command then compared with the newest state.
That [let the condition pass wrongly](if-unchanged-since-passes-after-mark-and-unmark.md), which is worse than a refusal, so it was undone.
Another attempt would have to count each mark and unmark of a nested prefix as a change.

**Rejected.** Comparing with the applied version before that index would miss the deletion of a key that was added between the two.

**Test.** The first case of `TestIfUnchangedSinceOutlivesTheLogBesideKeptKeys` is expected to fail.
