# A stage misjudged which keys a version changes, and which sites store them

**Found by** an independent tester (a model).

**How it showed.** In four ways. The check did not get a canary that stored a part of the change, so a version that broke it shipped. A stage failed although its followers stored every changed key. A temporary block of one address stopped each renewal of an unchanged feed. `--only --wait` passed at a follower that lacked the change. The first three came with the fix that made a stage need evidence.

**Cause.** "The change" had three meanings: every staged key, the whole prefix, and the sites that store all of it.

**Fix.** A key is changed if its staged bytes differ from those of the entry of the base. The evidence, the wait and the guard all use that. A wait compares the prefixes that followers report with those keys. A witness stores all of them, and the check gets each site that stores any staged key.

**Cost.** Where a site stores a part of a renewed feed, each review looks up the staged keys outside that part until one differs. The guard cannot see followers, so it reads the join tokens when it meets a site that has no replica.

**Test.** `TestStageFailsAtACanaryThatDoesNotStoreTheChange`, `TestStageNeedsNoEvidenceForAKeyThatOnlyGetsANewDeadline`, and three rows of `TestDriverFinishesOnlyAHealthyRollout`.

**Wrong guesses and rejected options.** A feed that adds an address which a temporary block already has still fails its stage. The finish would show a value that no site has served, which is the original bug.
