# Watches that resumed before the last checkpoint never caught up

**Found by** an independent tester (a model).

**How it showed.** 30 etcd watches of different prefixes resumed 100 s back under the rated load. A minute later the slowest was 117 s behind.

**Cause.** Each needs the states around its events. A replay covers one key range, and only four are kept, so the watches evicted each other's at every batch.

**Fix.** If the kept views are full and one already covers the index for another range, the replay covers all keys and replaces those views.

**Cost.** That one replay holds the changes of a whole checkpoint interval, as a watch of every key already did.

**Test.** `TestReadersOfManyRangesShareOneReplay`.
