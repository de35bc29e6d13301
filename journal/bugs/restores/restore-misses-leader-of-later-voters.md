# `restore` asked nothing beside a leader whose voters had joined after the backup

**Found by** an independent tester (a model).

**How it showed.** Three voters joined after the backup, and kept a leader when the two remaining founders lost their disks. `restore` on those two asked nothing, and its history replaced acknowledged writes.

**Cause.** It looked for a leader only at the voters that the plan knew. It polled sites, but ignored that they were current.

**Fix.** If a site is fresh, it polls again after that site's staleness and half a second. A confirmation since the first poll proves a leader, so it asks. Staleness alone would also ask just after the voters have stopped.

**Cost.** A restore within 3 s of the last confirmation takes up to 3.5 s longer. If no sampled site answers, it still cannot know of such voters.

**Test.** `TestOnlyASiteThatStaysCurrentShowsALeader`.
