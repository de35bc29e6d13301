# A vouch during a rollout recorded a false gap

Found by an independent tester (a model). A regression from 40c47cac.

**How it showed.** With an uncommitted heartbeat at the survivor, a vouch that lost nothing fired `EpilogArchiveGap`. `rollout status` showed the abort at an index that had no state.

**Cause.** A pending block moved the head to the history's first index even if it modified nothing. The abort then took the next index, while its record named the first. The archiver takes a first state beyond the first index for missed changes.

**Fix.** The abort takes the first index unless pending writes have taken later ones, and its record always names the index that it takes.

**Cost.** None.

**Test.** `TestRevisedOverlayTakesTheIndexOfTheFirstState`.
