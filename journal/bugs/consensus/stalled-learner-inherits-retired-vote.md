# A stalled learner kept a retired ID that raised the size of a majority

**Found by** an independent tester (a model), in the fix for [a learner without data](empty-learner-is-promoted.md).

**How it showed.** With four voters and a stalled learner, one voter rejoined and another was added. Three of the five listed voters then could not commit. Nothing was lost.

**Cause.** The learner took over the rejoined voter's retired ID, and kept it. The next voter made six IDs, of which a majority is four.

**Fix.** No learner takes over an ID any longer. With an even number of voters, the leader replaces the retired ID by the new one in a single change. That is safe: a majority of either list
includes a majority of the IDs that they share. Every release applies a list by its difference from the previous one, so no format changes.

**Failed attempt.** The leader first removed the inherited ID in its next change, from a note that each voter kept in memory. A new leader that had started from a snapshot between the two entries
lacked the note, and the ID stayed.

**Test.** `TestRejoinBesideAStalledLearnerKeepsTheNumberOfVoterIDs`, which failed with that attempt.
