# A follower that is stopped between the two programs of a reload stays registered

**Found by** CI's race step. `TestFollowerThatStopsDuringAReloadLeavesItsSite` sent its signal a second after the reload had begun, and another fix had meanwhile shortened the suspension to 0.5 s. That test now finds the suspension by a probe. **Not fixed yet.**

**Cause.** The old program restores the signal's default action before its `exec`, and the new one reports its departure only once it runs the follower.

**Untried fix.** Let the new program finish its start before it acts on the signal. Blocking the signal across the `exec` cannot close the rest, because Go's runtime unblocks it before `main`.

**Test.** The reproducer `follower-stopped-during-exec-stays-registered`, which is expected to fail.
