# A large rollout could not finish after its guard changed

**Found by** an independent tester (a model).

**How it showed.** With 950,000 keys, a schema and five temporary puts a second, each `rollout finish` timed out. A regression from 40c47cac.

**Cause.** The check of the newer guard had the timeout of a small write. Each put also outdated it, and the next evaluation did not recognize the values that had matched, because it copies them.

**Fix.** The job checks once, without its lock, and keeps the verdict while the guards stay the same. With a newer guard, the default timeout is that of the largest transaction.

**Cost.** The limits on shares are measured at the check, some seconds before the commit. The finish took 15 s on shared cores, including the completion.

**Test.** `TestLargeRolloutMeetsANewerSchemaBesideAWriter`, `TestGuardThatChangesDuringItsCheckJudgesTheRolloutAgain`, `TestOnlyAStepThatANewerGuardJudgesGetsALongTimeout`.

**Wrong guesses and rejected options.** Recognizing values by a hash would end the loop too, but would resolve the whole version again under the lock.
