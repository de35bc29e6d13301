# A flood left a site behind because its lag reports did not reach the leader

**Found by** a developer (a model), by reading. On real processes, a site with a quarter to spare was cut off from the voters, and followed the log through other regions.
About 5 s into a flood it passed 3 s, and 30 reads missed a commit that was older than that.

**Cause.** Reports took one fixed path: two parents in the region, and from the region's first two sites to the voters. Membership counts a site as alive if any peer reaches it, so
broken links changed nothing. The leader also had no reports if only it was unreachable, or if a site reached neither parent, as when both are behind NAT.

**Fix.** A parent or the leader acknowledges reports. A site without an acknowledgement also sends its reports to the peer that gave it its newest confirmation, which passes them on in the same way.
Every fresh site has that path. A voter that confirms itself, because the leader's gossip port is blocked, uses the consensus port. The same site now peaked at 1.6 s.

**Options that lost.** Reports straight to the voters once a site lags would not help one that reaches none. Merging reports along the confirmations' path would keep an old report alive in a cycle, since that path changes ten times a second.

**Cost.** One acknowledgement for each periodic report. Such a site now slows writes above the floor, as any other does. Nodes of an earlier release neither acknowledge nor relay, so during
an upgrade their children send relayed copies too, and the gap stays until the voters are upgraded.

**Tests.** The scenario `flood-without-voters`, `TestLeaderLearnsOfEverySlowReplicaDespiteBrokenLinks` and `TestLagReportsReachALeaderWithoutGossip` failed without the fix.
