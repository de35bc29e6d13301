# A diverged site answered linearizable reads from its lost log

**Found by** an independent tester (a model). After the only voter had returned to an older image, a site with lost writes missed a later acknowledged put for about 0.5 s, although it had just asked the leader.

**Cause.** The read waited only for the leader's index, which the site had, in another log with fewer blocks.

**Fix.** A higher index at a lower sequence proves the divergence. At an equal index and a lower sequence, the node asks the leader for that block's hash.

**Cost.** One more round trip for a linearizable read while an idle cluster's heartbeat is on its way.

**Test.** `TestLinearizableReadTrustsOnlyAnIndexOfTheLeadersLog`.
