# The leader's pacing read an evaluation that was still running

**Found by** an independent tester (a model), with a build that has the race detector.

**How it showed.** Two of two runs under load reported a data race. No wrong answer was seen: the value only decides whether another batch is paced.

**Cause.** `isBurst` looks at every job, and read the size of a decision that a background goroutine was writing.

**Fix.** A job that is being evaluated counts as no large batch. The other loops over all jobs already check the phase, or read only inputs.

**Test.** `TestBurstIgnoresTheDecisionOfARunningEvaluation`.
