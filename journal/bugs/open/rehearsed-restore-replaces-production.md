# A rehearsed restore can stop or replace production

**Found by** a model that read the manual. It cannot be avoided while old voters must give way by themselves. An independent tester (a model) has shown that they need not.

**Steps.** Restore the production voters' bundles, at their addresses, on hosts that cannot reach production. Later connect the two networks. Production gives way to the later history.

**Why no automatic rule separates it from a real restore.** In a real disaster the old voters are cut off rather than lost. The operator restores their bundles on new hosts and confirms, and clients write there. The old voters keep a leader, and return later.
Both runs have the same commands, keys, files and packets. The promise for the second is that every node follows the highest history, since otherwise the acknowledged writes of the restored cluster are lost. The two differ only in what the operator intended.

**Considered.**

- Keeping a cluster that has a leader. The old voters of the real restore have one too, and the fleet would stay split for good.
- Asking for a confirmation on a host that lacks the voter's address. `restore` already asks there, and a rehearsal answers yes.
- A flag for rehearsals that changes the cluster's identity. That is what the bundles of a new deployment do, and it does not help whoever omits it.

**To try.** A cluster that still leads most sites gives way only after an operator's confirmation, and raises an alarm until then. Its sites would have to wait too.
The price is that a real restore stays split from the return of the old voters until that confirmation, and that the writes on the old side are then lost.

That was weighed again, and not built. It moves the loss instead of removing it: until the confirmation both sides of a real restore acknowledge writes, and one side's are lost.
Nodes of 40c47cac would also follow the higher history at once, so a fleet in an upgrade would split in either case.

The production voters save their state as `lost-writes-INDEX.backup`, so a restore of that file undoes the accident.

**Test.** The reproducer `rehearsed-restore-replaces-production`, which is expected to fail.
