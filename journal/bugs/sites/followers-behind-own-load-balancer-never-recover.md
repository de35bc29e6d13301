# Followers behind their own load balancer stayed stale

**Found by** an independent tester (a model).

**How it showed.** The balancer's pool had a replica and its followers. After a restart of the replica, none of them got another commit.

**Cause.** During the outage each poll's connection had reached a follower, and it was kept alive. A new stream needs a poll that finds a better node.

**Fix.** A stale follower whose last poll has failed, or has found a stale node, opens a new connection.

**Cost.** While the voters are down, one handshake with each upstream every 5 s, or every 400 ms with an address that has led to several nodes.

**Rejected.** A new connection for every such poll: an outage of the voters would cost each upstream five TLS handshakes a second for each follower.

**Test.** `TestFollowerLeavesAStaleNodeBehindALoadBalancer`.
