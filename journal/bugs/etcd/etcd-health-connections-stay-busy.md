# Idle health checks on the etcd port held their descriptors for 15 s

**Found by** an independent tester (a model).

**How it showed.** With a limit of 1,024 descriptors, 900 such connections kept `/readyz` from answering for 14 s.

**Cause.** Only a call started the delay after which a connection may be replaced.

**Fix.** The end of any request to the gateway does.

**Test.** `TestEtcdConnectionIsIdleAfterAHealthCheck`.
