# A transaction that a replica cannot hold

## Problem

A staging's layer takes its keys and about 100 bytes for each. The largest legal transaction needs some 350 MiB, and a replica may have 192 MiB.
See [the bug](bugs/storage/large-transaction-kills-small-node.md).

## Options

| Option | Verdict |
|---|---|
| Keep the layer in files | Rejected [before](memory-limit.md): the index has no checksums. |
| Count the stagings, and stop before the fragment that exceeds the limit | Not built. The leader marks checkpoints during a long staging, so the next snapshot can hold the same open staging, and opening it would build the layer again. The node would also be stale for the whole staging, and need a snapshot for one that is aborted. |
| Drop the layer, and stop before the commit | Chosen. The fragments are values, which already go to files. A snapshot, a scoped copy and a start with an open staging all take the same path. |

A dropped layer can be rebuilt from the fragments. So dropping needs no prediction of the final size: a transaction that did not fit beside an unwritten checkpoint waits for that
checkpoint, and needs no snapshot. It also means that a local repair, which must reach the head that readers have seen, can always do so.

The replay at a start stops an eighth above the limit. Its layers are divided slightly differently from those of the last run, and a node with an unchanged limit must reach the state that it has served.

Voters drop nothing. A majority that stopped before a block could certify no checkpoint beyond it.
