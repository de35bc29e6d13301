# A flood delayed a site that kept pausing and had a narrow link

**Found by** the model that fixed [starved leaves](bug-starved-leaf-pulls-too-little.md), in the simulator. On real processes, with a quarter to spare and pauses of 200 ms each second, a flood left the site 6.1 s stale.

**Cause.** A pause kept a replica from suspending push, because that harms a starved host whose link is wide. So nothing protected its full link.

**Fix.** Round trips tell the two apart. A queue delays every reply by about the same time, and a pause only those that are due meanwhile. Three such replies in a row override the pause.
The real site now peaks at 1.5 and 2.1 s, in two runs.

The simulator then showed that pulls in order were weak at a distant site, with or without pauses. `TestLinkThatNarrowsDuringBurstStaysFresh` failed on 12 of 48 seeds, at up to 3.9 s.
Each change was added to those above it. The table counts the runs past 3 s, of 96 with a site alone in its region.

| Change | The link narrows | Pauses and a burst |
|---|---|---|
| A proven queue overrides pauses | 11 | 10 |
| The pace assumes the size of the last few blocks; the mean of a flood had left the link half idle for a second | 5 | 17 |
| Pulls stay with one peer; responses from different distances had collided | 3 | 21 |
| No gain while the link has a queue | 0 | 11 |
| What arrived during a pause no longer counts as a peak of the rate | 0 | 5 |
| No backoff beside the pace, and a queue is proven sooner on a long path | 0 | 2 |

**What failed.** Suspending regardless of pauses put starved leaves past 3 s on 4 of 8 seeds. Two late replies as proof did so on 22 of 48, or 10 of 64 if they had to be similar.
Three without that similarity did on 2 of 64. The final rule does on none of 64.

**Resuming push.** It overflowed the link beside the last pulls, and that loss raised the parity. `TestCongestionDoesNotRaiseParity` failed on 10 of 48 seeds before these changes, and on 18 after them.
The link now counts as congested for 300 ms after a suspension, or a second if it has a queue, and no seed fails. Always a second kept a distant site on pulls after its link had widened, on 17 seeds.

**What remains.** One of the 96 runs with pauses still passes 3 s, by about half a second. `TestNarrowLinkRecoversFromBurstInOrder` is fresh on all 48 seeds, but on one a distant site with loss returns to push too late for it.

**Cost.** One peer serves all pulls of a site whose link is full.

**Tests.** `TestPausingReplicaOnNarrowLinkStaysFreshInBurst` failed before. `TestDistantPausingReplicaOnNarrowLinkStaysFreshInBurst` is expected to fail.
