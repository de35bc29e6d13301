# The default memory limit ignored `memory.high`, and a limit that was lowered

**Found by** an independent tester (a model), with the files of a control group modelled in a tmpfs.

**How it showed.** With 256 MiB in `memory.high`, the collector's limit was 92,852 MiB. After `memory.max` was lowered to 256 MiB, it stayed at 1,475 MiB.

**Cause.** The node read only `memory.max`, and only at its start.

**Fix.** It takes the lower of both files, and reads them every 2 s unless `memory-limit-mib` is set. The governor, the ceiling of the clients' budget, the leader's evaluations and the store's layers and values follow the new value.

**Cost.** A few small file reads every 2 s.

**Left.** The pools of the budget, the transport's receive budget and catch-up's window keep the sizes of the start. Under a lower limit the ceiling and the governor bound the pools. Using all of a higher limit takes a reload.

**Tests.** `TestAvailableMemoryIsTheTightestLimit`, `TestReservationsFollowAChangedLimit`, `TestReplicaFollowsAChangedMemoryLimit`.
