# An empty first `apply` did not create its rule set

**Found by** an independent tester (a model).

**How it showed.** The outer `apply --yes` then deleted the keys that automation had put under that prefix.

**Cause.** The command committed nothing when both the input and the prefix were empty.

**Fix.** The leader decides whether a publication is needed, and one is if the prefix has no applied version.

**Test.** `TestEmptyFirstApplyMarksItsPrefix`.
