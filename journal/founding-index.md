# The first index of a founded cluster

**Problem.** After the loss of every disk, `member found` forms a cluster with the old certificates, addresses and indexes, so [clients mixed the two](bugs/restores/founded-cluster-reuses-indexes.md).
Nothing that survives tells a second founding from the first, so the answer has to apply to both.

| Option | Result |
|---|---|
| A random ID in `Epilog-Cluster` | It cures the HTTP clients that compare it. An etcd watch, a Redis client and a plain `min_index` present only an index. |
| An offset between etcd's revisions and indexes | Programs rely on their being equal. |
| A new history, as a restore or a vouch starts | The founders would have to agree on it first. Worse, every surviving site would follow it, and replace its data with an empty state. |
| Transactions that skip indexes | Every reader of the log assumes that a block's indexes are consecutive. |
| **The first block starts at an index from the clock, in history 1** | Chosen. |

The block's header already has `PreviousIndex`, so its encoding is unchanged, and the log stays consecutive. The one new rule is that a cluster's first block follows the empty state whatever that number is.
A record names the first index, and the indexes before it are refused by the code that refuses those of a lost history. That record is not among the restores, which also excuse a fork and would have hidden one from a surviving site.

An earlier decision rejected this for its long indexes, and called the bug a limit of the protocol. They have 13 digits, as after any restore, and a wrong route costs more.

**Cost.** A node of the previous release cannot join a cluster that this one has founded. `epilog dev` keeps short indexes: each of its clusters has a new ID, which every client but etcd's can see.

**Tests that assumed small indexes.** The first full run found five. Two are in the fault harness: the scenario `vouch` took 1,000,000,000 for a lost index, which it now derives from the history that it loses,
and a past read could ask for an index before the founding, which is now raised to the workload's first acknowledged one. Neither changes a deadline, a seed or a rule of the checker.
