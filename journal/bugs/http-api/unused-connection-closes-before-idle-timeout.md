# A pooled connection without a request was closed before the idle timeout

**Found by** a fault scenario, and confirmed by an independent review (a model) of the change that had made the workload avoid it.

**How it showed.** A `POST` got EOF from a healthy voter. The workload then got an idle timeout of 10 s, and the cause stayed a guess. The lost run cannot prove that it was this one.

**Cause.** Go's transport pools a connection that it has dialled for a request which another connection has served meanwhile. The node applied the header timeout of 15 s to it. The Go client keeps
idle connections for 60 s and a follower for 50 s, each chosen to be below the node's 5 minutes. So a write could cross the close, and its sender could not tell whether it had arrived.

**Fix.** A connection that has received nothing by the header timeout becomes idle, on the HTTP, metrics and etcd listeners. An unfinished TLS handshake or head still ends after 15 s. Shorter
timeouts in the two clients would not have helped any other client. The workload now has the Go client's timeout.

**Cost.** An unused connection holds a descriptor for 5 more minutes, unless a limit on connections needs it. Any client could already get that with one request.

**Test.** `TestUnusedConnectionIsIdleAfterTheHeaderTimeout` and `TestUnusedConnectionIsRoutedUntilTheIdleTimeout`, which both failed before.
