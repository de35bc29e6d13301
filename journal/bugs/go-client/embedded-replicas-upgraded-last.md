# The upgrade's steps rebuilt embedded replicas after the voters

**Found by** an independent tester (a model), on real processes.

**How it showed.** After the voters' upgrade, an upgraded site that reached only embedded replicas of the third release had no lag, but its staleness rose without end.

**Cause.** Those replicas forward no [proofs of staleness](../consensus/unsigned-confirmations.md), so they must precede the voters, as sites do. The changelog listed them with the clients.

**Fix.** The changelog upgrades them with the sites, and takes them back with the sites. The code is unchanged: a node that accepted their bare claims would accept a liar's too.

**Test.** None, since only the steps changed. With rebuilt embedded replicas, the tester's site reported at most 0.49 s.
