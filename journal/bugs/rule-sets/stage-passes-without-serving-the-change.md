# A stage passed although no canary served the change

**Found by** an independent tester (a model).

**How it showed.** A value that the check refuses reached every site with exit code 0, in three ways. A temporary value hid it at the canary. The canary did not store the prefix. With `--min-percent 50`, one canary was down and the other overridden.

**Cause.** The stage counted every selected site unless it knew a reason not to, and different sites could satisfy the wait and the rule on overrides.

**Fix.** A stage needs one site with [evidence](../../stage-evidence.md) throughout. `--wait` of a start or a promotion and `rollout status` use the same evidence. A guard refuses a required stage none of whose sites stores the change.

**Cost.** A temporary value with other bytes than a staged one now fails the stage, also on a large feed. A new command cannot drive stages through a node of 40c47cac.

**Test.** `TestStageFailsUnlessASiteServesTheChangeThroughout`, `TestStageFailsAtACanaryThatDoesNotStoreTheChange`, `TestMinimumPercentageNeedsASiteThatIsUpAndServesTheChange`, `TestEvidenceAgreesWithReads`.
