# A copied checkpoint made followers on a narrow LAN stale

**Found by** an independent tester (a model). It was a regression of 2f2d5b1e.

**How it showed.** Three followers shared 20 Mbit/s, of which the log took 14.7. They lagged by 4.2 s during a checkpoint, and by 0.1 s without copies.

**Cause.** A subnet and a fast poll do not prove a wide link. The copy took an equal share of it for 15 s.

**Fix.** After each second of waiting for the copy's bytes, a follower ends a copy that got under 10 Mbit/s. That suspends copies for a cycle.
The rate counts only the time within reads. By the wall clock, a follower that is short of CPU would look the same, and it gains most from a copy.

**Wrong guess.** My first fix ended a slow copy only at a follower that lagged. The script passed, but with 2.5 s: one follower kept its copy for 15 s, and the backlog of the others did not drain meanwhile.

**Cost.** Such a follower shares its link with a copy for a second, at about one checkpoint in eleven. A log much faster than the rated one can lose to a copy that gets over 10 Mbit/s, for 15 s at most.

**Result.** The largest lag was 1.6 and 1.7 s in two runs, and 0.7 s instead of 3.4 s for one follower on 8 Mbit/s. Three followers that were stopped for 97 ms of each 100 still completed their copies.

**Test.** `TestCopyEndsOnANarrowLinkButNotAfterOneStall`, `TestCopyContinuesOnANodeThatIsShortOfCPU`.
