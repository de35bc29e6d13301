# A restore revoked a voter that had just rejoined

**Found by** a developer (a model), from a failed test.

**How it showed.** `TestSurvivingVoterCannotDisturbTheNewHistory` failed once on a loaded host. The second plan revoked the surviving voter, which then never followed.

**Cause.** A promotion takes two steps, and between them a rejoining voter is a learner without a retired ID, as an added one is. The log recorded it as added, and [a plan leaves those out](restore-counts-added-learner-as-voter.md).

**Fix.** A learner with an ID counts as added only if the recorded list lacks it, or has it as added.

**Cost.** None.

**Test.** `TestVoterBetweenTheStepsOfItsPromotionIsNoAddedLearner`.
