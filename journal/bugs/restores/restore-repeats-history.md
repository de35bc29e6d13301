# A restore could repeat a history, or start below one

Found by an independent tester (a model).

It showed in two ways, both on voters whose data directories were empty:

- The same plan, applied again, acknowledged one index twice.
- After a restore with the `--after-index` that the tool suggests, a second plan without a later state got a lower history. The voters returned to the sites'
  history, and lost an acknowledged write.

**Cause.** `restore` compared the plan only with the voter's store, which was gone.

**Fix.** The witness records the highest history in which its voter has seen an election, and an index. Both outlast a new Raft ID and a new permission to found.
`restore` refuses a plan that does not start beyond them, and names an `--after-index`. A plan that has not led to an election can still be applied again.

A tester (a model) then ran a plan again on rebuilt hosts, without witnesses, while the sites held its history. `restore` now also asks up to 32 sites, unless the
plan's history has a leader. If that misses, [the leader stops](../consensus/leader-behind-sites.md) when it sees their blocks.

Numbering histories by the clock alone, and raising only the first index, was considered. It would not outrank a history that began with a clock set to the
future, and indexes would go backward.

**What cannot be fixed.** If every voter's data and witness are lost, the plan reads no later state and no site answers, nothing that the restore can reach knows of the earlier
history. When the voters later meet it, they cannot tell it from a newer restore, which they must follow. They then save their state as a backup.

**Cost.** A second frame in each witness slot, which earlier releases ignore. It is written with the first, so there is no further sync.

**Tests.** `TestWitnessRefusesPlansThatDoNotOutrankItsHistory` and `TestSiteRefusesAPlanThatItHasPassed`.
