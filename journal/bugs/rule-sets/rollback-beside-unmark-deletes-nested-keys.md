# A rollback from the log deleted the keys of a nested rule set that was unmarked meanwhile

**Found by** an independent tester (a model).

**How it showed.** `TestClusterMatchesOwnershipModel` failed in one run of 13. A key that both the target and the current state had was absent.

**Cause.** The node omits the keys of the rule sets that are nested in its state. The leader plans with the marks at the commit, and took those keys for absent at the target.

**Fix.** The past state names each omitted rule set. The leader asks for another one if such a prefix is no longer nested.

**Cost.** One item for each outermost nested rule set, and up to three reads of the past state instead of two.

**Test.** `TestRollbackFromTheLogRestoresARuleSetThatIsUnmarkedMeanwhile`, `TestRollbackNeedsTheKeysOfARuleSetThatWasUnmarkedAfterTheRead`.

**Wrong guesses and rejected options.** Sending the nested keys too would make the rollback of a small rule set fail beside a large nested feed.
