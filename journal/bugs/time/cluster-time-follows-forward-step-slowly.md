# The cluster's time follows a forward step of the clocks slowly (open)

**Found by** a developer (a model), while fixing [new tokens after such a step](new-token-is-expired-after-clock-step.md). Earlier releases do the same.

**How it shows.** Ten minutes after all clocks have stepped an hour forward, the block time is 59 minutes behind. A new `expires_at` is then late.

**Cause.** The block time gains at most 10% on the monotonic clock.

**Not attempted.** The block time could step with a majority of the clocks. It never goes back, so a brief error of that majority would end every new `expires_at` early for ten times as long. That loses data, and the lag does not.

**Test.** `TestClockFollowsAForwardStepOfAllWallClocks` is expected to fail.
