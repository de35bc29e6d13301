# An etcd watch resumes in a rebuilt cluster that has passed its revision

**Found by** an independent tester (a model). It was first taken for a limit of the protocol, and [fixed later](../restores/founded-cluster-reuses-indexes.md).

**How it showed.** A cluster was rebuilt at the same addresses, and took 200 writes to other keys before Traefik reconnected. 25 s later Traefik still had only the old cluster's router.

**Cause.** A resumed watch sends only a revision. One beyond the current revision is canceled, but any other may be this cluster's own.

**Options.** Canceling every resumed watch would end the watches that survive a restart. A progress notification that the client has not requested might make Traefik read again,
but a client that takes the first response for an event would fail. Revisions that differ by cluster would no longer equal indexes. None was tried.

A new cluster could start at an index derived from the time, so that every old revision is compacted. But that depends on a clock, and every index that a person types would have 16 digits.
etcd has the same limit when its revisions go back (etcd-io/etcd#16028), and its remedy is to raise the revision at a restore. Epilog's restore does that already.

**Test.** `TestWatchResumedInAnotherClusterIsCanceled`.
