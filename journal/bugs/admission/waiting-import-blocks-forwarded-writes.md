# A waiting import blocked forwarded writes from all nodes

Found by an independent tester (a model).

Beside three imports of 180 MiB at different nodes, every forwarded put of 100 KB ended with `outcome_unknown`.

**Cause.** A forwarded request holds the leader's receive memory until it is answered. That memory had one queue, and the import that did not fit stood first.

**Fix.** Transfers of up to 1 MiB and of up to 17 MiB have memory and queues of their own. Letting small ones pass in one queue would starve the import.
The third import still waits for the others, within its timeout.

**Test.** `TestWaitingTransferDelaysNoMuchSmallerOne`. The puts then took about 0.1 s.

**Cost.** Up to 160 MiB more for each endpoint.
