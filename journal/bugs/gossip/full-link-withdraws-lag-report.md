# A site with a full link stopped reporting its lag

**Found by** an independent tester (a model). One transaction of 6 MB of random text left a site with a quarter to spare up to 5.7 s behind, or 18 s on a versioned prefix. 9de40e7 had it too.

**Cause.** A replica counted as cut off when it had verified no newer block for a second. On an overfull link it completes none, or only old ones. It withdrew its report, and the leader lifted its limits.

**Fix.** Any shard of a missing block shows that the replica is not cut off. In three rounds the leader never lost the report, and the lag was 2.1 to 2.7 s.
A longer timeout would also have counted every site through an election.

**Later.** With versions, three rounds reached 3.2 to 3.8 s, which had [another cause](../admission/floor-outruns-lag-reports.md).

**Cost.** Such a site now holds writes at the floor until it has recovered.

**Test.** `TestReplicaCountsWhileOnlyPartsOfBlocksArrive`.
