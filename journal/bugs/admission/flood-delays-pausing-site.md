# A flood delayed a site that kept pausing and had a narrow link

**Found by** the model that fixed [starved leaves](../gossip/starved-leaf-pulls-too-little.md), in the simulator. On real processes, with a quarter to spare and pauses of 200 ms each second, a flood left the site 6.1 s stale.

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

**Resuming too early.** Pauses lengthened the retry timeouts, so on seed 9 push resumed with 34 blocks missing, and the site reached 3.5 s. Commit 0d2cf35 kept it suspended while a block waited for its pull.
Of 288 runs with pauses, half of them with 5% loss, one then passed 3 s instead of three. But 2 of the cluster simulator's 10,000 seeds, 4572 and 5977, left a replica 7 and 15 s behind a minute after the last fault.
Probably the pulls of small blocks at the lowest pace were slower than the log, so push never resumed. Both seeds pass without that rule, so it was removed.

Suspending sooner while the link has a queue left 5 of 576 runs past 3 s instead of 7, and was not kept. A slower decay of the pace helped a pausing site, and harmed a link that narrows.

**Later.** Seeds 9, 52 and 127 still reached 3.1 to 3.5 s, and on seed 42 repeated suspensions halved the estimate of the loss from 5% to 0.1%.
[Paced responses](../gossip/responses-overflow-short-queue.md) fixed those, and brought back the rule on the backlog.

**Cost.** One peer serves all pulls of a site whose link is full.

**Tests.** `TestPausingReplicaOnNarrowLinkStaysFreshInBurst` failed before.
