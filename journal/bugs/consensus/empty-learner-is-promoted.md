# A learner without data was promoted when another voter rejoined

**Found by** an independent tester (a model).

**How it showed.** With four voters, an added member was still downloading the state when another voter rejoined. It was listed as a voter at index 1, and three of the five listed voters then could not commit.

**Cause.** The fix for [two rejoins at once](two-rejoins-shrink-quorum.md) promoted a learner that had stalled between the two steps of its rejoin. An added learner looks the same in the member list.

**Fix.** The learner that has caught up is promoted in one step, and the lagging one takes over its retired ID. That adds one voter ID and keeps the size of a majority, as before, with no new format.
A [later fix](stalled-learner-inherits-retired-vote.md) drops the retired ID in the same step.

**Test.** `TestRejoinDoesNotPromoteALearnerWithoutData`.
