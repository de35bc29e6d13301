# A restore to a time stops at a step of the clocks

**Found by** an independent tester (a model). **Not fixed yet.**

- Effect: wrong answer after a fault of a majority of clocks. Promise: wall time follows a majority's step in either direction. archive.md: "a time that `history` prints ... excludes its change", and it states no limit for clocks.
- Steps: the voters' clocks are 1 hour ahead for 3 s, and step back (a boot with a local-time RTC before NTP). Write 10 keys, and then a bad one. `restore plan --archive --at` the time that `history --json` prints for the bad one.
- Expected: the 10 keys, or a refusal. Got: exit 0 with 0 keys, the state from before the step. Only the plan's "as of" hints at it. By reading, this holds for every TIME up to the wrong time, until a later checkpoint becomes the base (24 hours).
- 40c47cac has it too. The control (no step) passes.
- Cause: archive/replay.go `applySegments` stops at the *first* block whose time is at or after the target, and `planReplay` does the same with each name's highest time. Here that is a heartbeat in the excursion. If a checkpoint is stored during the excursion, its future time also suspends the timed checkpoints (`isOld`) and the retention: seen once, with no checkpoint and no deletion for 75 s at `--checkpoint-interval 8s --retention 25s`.
- Untried fix: select the *last* crossing of the target, or refuse and name both indexes, when a later segment's `firstTime` is before the target again. The headers have those times.

**Test.** The reproducer `archive-restore-at-time-stops-at-clock-excursion`, which is expected to fail.
