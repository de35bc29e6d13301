# The test of a leaf's feeders failed on other seeds

**Found by** a model that ran `TestLeafTakesTheLogFromTwoFeedersAndSurvivesTheirLoss` with other seeds: 7 of 18 failed.

**Cause.** It is the test's precondition, and no promise is broken. The test expects a slow replica to have left its mesh after 6 s. That takes 5 to 7 s: a replica does not leave while the log is rising,
it then waits for a random review, and its children need up to a second to move. Of seeds 1 to 30, eleven failed, all at that check.

Without the check, all thirty kept the test's limit of 300 ms through the loss of three parents. The highest latency was 264 ms, and the highest staleness 0.7 s.

**Fix.** The system and that test are unchanged. `TestReplicaThatIsLeavingItsMeshSurvivesTheLossOfParents` adds two of those seeds, with the same limit.
