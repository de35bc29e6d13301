# A stalled learner kept a retired ID that raised the size of a majority

**Found by** an independent tester (a model), in the fix for [a learner without data](bug-empty-learner-is-promoted.md).

**How it showed.** With four voters and a stalled learner, one voter rejoined and another was added. Three of the five listed voters then could not commit. Nothing was lost.

**Cause.** The learner took over the rejoined voter's retired ID, and kept it. The next voter made six IDs, of which a majority is four.

**Fix.** The leader removes that ID in its next change, which leaves the size of a majority as it is. Each voter notes the ID when it applies the entry, so a new leader does so too.

**Limit.** The note is not stored. If the leader changes between the two entries, and the new one has started from a snapshot after the first, the ID stays until the learner is promoted or removed.

**Test.** `TestStalledLearnerDoesNotKeepAnInheritedRetiredID`.
