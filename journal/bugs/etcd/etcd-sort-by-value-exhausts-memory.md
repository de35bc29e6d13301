# An etcd range that sorts keys by value ended the node

**Found by** an independent tester (a model).

**How it showed.** 16 calls of `etcdctl get --keys-only --sort-by=VALUE` over 400 MB ran a replica out of memory.

**Cause.** Values were charged to the budget only if the response holds them, and items beyond the limit not at all, but the sort decodes and keeps both.

**Fix.** `selectItems` charges whatever it holds, before it decodes it.

**Cost.** Such a call over more than about 380 MiB needs a limit.

**Test.** `TestValuesThatOnlySortAreChargedToTheBudget`.
