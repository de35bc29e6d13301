# Idle connections blocked new ones at the descriptor limit and on the etcd port

**Found by** an independent tester (a model).

**How it showed.** With a limit of 4,096 open files, `/readyz` got no answer beside idle HTTP connections. The etcd listener stopped accepting at 32,768 connections,
with or without watches. That was run only in a test with a limit of two.

**Cause.** Of the three limits, only [that of HTTP connections](http-connection-limit-blocks-health-checks.md) replaced idle connections.

**Fix.** The etcd listener uses the same limiter. A connection that arrives with [a reserved descriptor](connections-exhaust-descriptors.md) evicts an idle connection
of the listener that has the most, and moves to its descriptor. Without the move, every second connection would stay in the reserve.
An etcd connection is idle only 1 s after its last call, because its response may still be in a buffer when the call returns.

**Cost.** At either limit, a client can lose an idle connection just as it sends a request. Each etcd call resets a timer.
Redis connections are never evicted, because they hold a session.

**Tests.** `TestNewConnectionReplacesAnIdleOneAtTheDescriptorLimit`, `TestEtcdWatchesAndIdleConnectionsDoNotBlockANewOne` and `TestConnectionIsIdleOnlyWhileOpenAndWithoutRecentCalls`.
