# A follower that is stopped between the two programs of a reload stays registered

**Found by** CI's race step. `TestFollowerThatStopsDuringAReloadLeavesItsSite` sent its signal a second after the reload had begun, and another fix had meanwhile shortened the suspension to 0.5 s. That test now finds the suspension by a probe. **Not fixed yet.**

**Cause.** The old program restores the signal's default action before its `exec`. The signal then ends the process until the new program's `main`, which its package initializers delayed by 28 ms in one run. A later signal does unregister the follower.

**No fix within the process.** Go's runtime unblocks SIGTERM before it installs any handler, so a signal that is pending across the `exec` kills the process, or is lost if it is ignored. These were rejected by reasoning:

| Option | Why not |
|---|---|
| Install the handler in the first initializer | It shortens the time, but leaves the `exec` and the runtime's start. |
| A child that reports the departure | A container ends with its first process, and so does the child. |
| Tell the upstream to forget the follower unless it returns soon | A partition in that moment would let `--wait` pass while the follower serves old rules. |
| A connection that stays open across the `exec`, and whose end means a departure | A load balancer that closes it would have the same result. |

The bug fails a wait, and the last two would pass a wrong one.

**Test.** The reproducer `follower-stopped-during-exec-stays-registered`, which is expected to fail.
