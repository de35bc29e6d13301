# Patroni demoted its primary beside an isolated voter

**Found by** an independent tester (a model). Two of three voters accepted writes, but Patroni stayed at the third until its lease was at risk. With etcd it moves.

**Cause.** Patroni leaves a node only when a request times out, and then asks its configured hosts for the members. The gateway refused at once, and the isolated node's member list named only itself.

**Fix.** A node that is cut off refuses the member list, unless it is a cache. Its gateway holds other refusals until it is connected, or for etcd's 7 s.
The first attempt had only the refusal of the list, and Patroni 3.0.2 still demoted: it never asked.
Advertising every voter's etcd address was not tried; the cluster does not know those addresses.

**Cost.** A gateway client without the header that requires a leader learns of an isolation 7 s later. `etcdctl member list` fails at such a node, as with etcd.

**Test.** `TestGatewayCallAtACutOffNodeWaitsAsAtEtcd`, `TestMemberListDoesNotHoldAClientAtANodeThatIsCutOff`. The tester's script kept the primary in 5 of 5 runs, three of them with the isolation just before a renewal.
