# A guard that was set during a rollout did not stop it

**Found by** an independent tester (a model).

**How it showed.** An operator protected a network while a rollout blocked one of its addresses at the canary. The promotion and the finish passed.

**Cause.** Guards judged only the start. Later steps checked freezes and required stages.

**Fix.** A new stage and the finish resolve the version that the rollout would become, and each guard that is newer than the start judges that.

**Cost.** With such a guard, each of those steps takes as long as the evaluation of an apply. A renewal takes nothing more.

**Test.** `TestGuardThatIsSetDuringARolloutJudgesItsNextStage`.
