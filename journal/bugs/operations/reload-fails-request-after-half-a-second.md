# A reload cut off a request that had just begun

**Found by** an independent tester (a model).

**How it showed.** A download of 2 s that began just before SIGHUP broke after 0.7 s.

**Cause.** The handover waited only for requests that were already 500 ms old.

**Fix.** It waits for every open request, and does so again after any other wait ([not after the transfer](reload-of-all-voters-waits-without-leader.md)). A request that begins during that last wait, and is under 500 ms old at its end, still has only 500 ms more: any longer would hold all other clients.

**Cost.** A reload can start up to 6 s later. Clients are served meanwhile.

**Test.** The upload in `TestStatefulOperationsHaveTheSameResultsAcrossAReload`, which runs each stateful operation with and without a reload, failed without the fix.
