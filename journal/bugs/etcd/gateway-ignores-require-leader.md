# etcd's JSON gateway ignored require-leader

**Found by** an independent tester (a model), as a lead from the code.

**How it showed.** A serializable read with the header `Grpc-Metadata-Hasleader: true` succeeded at a node that was cut off. The same metadata over gRPC gets `no leader`.

**Cause.** The gateway passed on only the token and Epilog's own headers.

**Fix.** It passes that header on too.

**Test.** `TestGatewayCallCanRequireALeader`.

**Cost.** None.
