# `--wait` missed a follower of a follower that had just begun to serve

**Found by** an independent tester (a model).

**How it showed.** Below a follower with 39 departed entries, a new one served a read and was paused. The wait passed in about half of the attempts.

**Cause.** The middle follower omitted its list for up to a second, but still sent its own report.

**Fix.** For a second after the list gains a process, every poll has it.

**Cost.** About five more lists for each new follower.

**Test.** `TestPollOmitsOnlyFollowersThatWereForwardedBefore`.
