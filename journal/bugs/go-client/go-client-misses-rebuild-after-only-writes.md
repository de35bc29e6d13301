# A Go client that had only written did not notice a rebuilt cluster

**Found by** an independent tester (a model).

**How it showed.** After the cluster was rebuilt at the same address, each read of such a client waited 3 s and failed with `index_not_reached`.

**Cause.** Only read responses had the header `Epilog-Cluster`, so the client took its highest index for one of the cluster that answered its first read.

**Fix.** Write responses have the header too, and a client that knows no cluster yet remembers it. A write in another cluster still succeeds, because it has been
applied. The next read reports the change.

**Cost.** One more header in each HTTP write.

**Test.** `TestClientThatHasOnlyWrittenNoticesAnotherCluster`.
