# Traefik with two cache endpoints kept an old route

**Found by** an independent tester (a model).

**How it showed.** Traefik rereads its keys after each watch event, and etcd's client spreads calls over its endpoints. When the event came from one replica and the reread
from another that was 100 ms behind, the old route stayed until the next write.

**Cause.** Cache mode ignored the request for a linearizable read, also at a connected site.

**Fix.** Such a read waits until the node holds every write that was acknowledged before it. Either of two things proves that: a read barrier at the leader, which concurrent reads
share, or the node's staleness falling below the time since the read began. The second serves a site that has peers but reaches no voter. The read gives up, and answers locally,
once the node is over 3 s stale, neither source has confirmed anything for 1 s, or half of the call's time has passed. A first version had no limit of 1 s.
`TestCoreDNSResolvesFromReplica` then failed: the queries just after the voter's death outlasted their client's 2 s.

A serializable read at a revision that the node lacks now waits for it too. etcd's STM reads that way, and got "future revision" over several endpoints.

**Rejected.** Waiting only on connections that have a watch: the reread arrives at the other endpoint. A barrier for each read: CoreDNS reads once for each query, at every site.

**Cost.** One or two round trips to the leader for each default read in cache mode, which used to be local. Up to 1 s for the reads that arrive just after a site is cut off.
A `serializable` read costs nothing more.

**Left.** If one of a client's endpoints is cut off, it still answers with old values. It cannot know of the write, and must keep serving.

**Test.** `TestCacheReadIsCurrentUnlessTheSiteIsCutOff`, and with Traefik itself `TestTraefikWithTwoEndpointsKeepsNoOldRoute`.
