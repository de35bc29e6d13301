# One put made a large publication stage everything again under its lock

**Found by** an independent tester (a model).

**How it showed.** During a publication of 60 MB, one put gave a key the value that the publication also had. For the next 20 s no other write to the prefix committed, and 296 of 810 timed out.

**Cause.** A staged put cannot be withdrawn, so the staging restarted. `FinishEvaluation` released the lock only for a round of at most half the previous size, which a restart never is.
`buildPatch` also gave up at any range deletion after the first difference.

**Fix.** A restart counts as a first round, up to `maxUnlockedRestartCount` times. From then on, only a small put that could cause another restart waits for the job. `buildPatch` accepts
range deletions that cover no put. In the same run, all 815 puts commit, the slowest in 0.15 s.

**Rejected.** Keeping the obsolete put would avoid the restart, but watchers of a publication receive only what changed.

**Cost.** The publication still takes twice as long, and longer if large transactions restart it again. A fourth restart keeps the lock, so that the job ends.

**Later.** It missed [a rollback](../rule-sets/temporary-puts-restart-rollback.md) and [a prefix delete](../rule-sets/expiry-restarts-whole-prefix-publication.md).

**Tests.** `TestPutsOfPublishedValuesRestartTheStagingOnceWithoutItsLock` and `TestReplacementWithRangeDeletionsIsStagedOnce`.
