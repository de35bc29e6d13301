# History reported wrong keys, ranges, counts and tags

**Found by** an independent tester (a model).

**How it showed.** Binary keys, and the end of a prefix whose last byte is 0xBF, appeared with U+FFFD. Past the log, a commit to two rule sets had the counts of one, and a nested rule set's tag appeared under the outer prefix.

**Cause.** Keys were encoded like descriptive text. Kept versions with one index were taken for the same change, which holds only for nested prefixes.

**Fix.** `keys_base64`, `start_base64` and `end_base64` replace those members where needed. The counts of disjoint rule sets are added, and only a version of the listed prefix is labelled. A new key that has expired since is no longer counted as a deletion.

**Test.** `TestHistoryNamesBinaryKeysAndWaitsForItsIndex` and `TestChangesCoverEveryRuleSetUnderThePrefixOnce`.
