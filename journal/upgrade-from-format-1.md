# Upgrading a deployment of the first release

## Problem

Blocks, the store, the witness and every wire format have changed since b42310f. Each change had tests of its own, but
no deployment had been upgraded as a whole by the steps in CHANGELOG.md.

## Method

Five voters and eight sites of b42310f ran as processes in one network namespace, on a shared machine, with their data in
memory. So the durations below do not predict those on a disk. The upgrade ran once, to commit f263683.

The state had 362,207 keys (279 MB in the checkpoint): 25 versions of a rule set, two guards, a freeze, a scoped and a revoked token, 2,001
expiring keys and a request ID. The log after the last checkpoint had a transaction of 40,000 keys, a prefix
deletion and another request ID.

| Site | Its store at the upgrade |
|---|---|
| 1 | At the voters' checkpoint. Killed three times during its migration, as was one voter. |
| 2 | At the previous checkpoint. Restarted with the old binary while the voters ran the new one. |
| 3 | Running, in the middle of a checkpoint, with ranges of two checkpoints |
| 4 | Killed in that state. Killed four times during its migration. |
| 5 | No checkpoint, and the whole log |
| 6 | Stopped at index 2 |
| 7 | The same, and killed after 16 chunks of a snapshot |
| 8 | Retired |

One writer set two keys to a counter in each transaction. A reader at each node compared both with the commit of the
response's index, checked that the index never fell, and compared a random key with its known value.

## Results

| Check | Result |
|---|---|
| Reads during the upgrade | 8,999 scans and 9,000 single reads, none wrong, beside 534 writes |
| Migration | 1.0 to 1.4 s; 2.0 to 2.2 s with ranges of two checkpoints. A running site did not answer for 2.1 to 4.3 s. |
| Snapshots | None. Sites 6 and 7 got the log from site 5, the only one that still had it. |
| A backup from before against one from site 4 afterwards, item by item with indexes, versions and expiry | Only the writer's keys, one expired key, and the records of the checkpoint, the voters and the compression table differ. |
| Guards, freeze, tokens, both request IDs, 25 entries of history | In force and equal. The retired site received nothing more. |
| `verify` after the upgrade, and after further checkpoints | All 12 nodes equal. Their manifests have the same hashes. |
| `rollback` to four old versions, once the log was trimmed | Each equals the old listing. |
| An emptied site | Rejoined from the log of version 1, and again later from a snapshot |
| The old stores of sites 4 and 7, started after the log was trimmed | One snapshot each: 19 MB and 52 MB |
| The old binary on an upgraded voter and site | Exits with "unknown store format version 2". No file changes. |
| The old backup, restored by the new binary | Every key and record, and `rollback` works |
| Restore plans | The new binary accepts an old one. The old binary refuses a new one. |

The black-box suites of b42310f (`test/cli`, `api`, `operations`, `recovery`, and `compat`, which runs the examples) ran against the new
binary, with `anonymous-read` set. Eight tests failed, each at its first difference. Seven met a listed change: `restore` asks (three), a
repeated flag, a repeated key, the revision of etcd's `created`, and a read without a token at a node that lacked
the setting. The eighth is the embedded replica, below. The three Go examples compile unchanged.

## Faults found

| Fault | Fix |
|---|---|
| Backups still had version 1, although tokens had gained an expiry. The old `restore plan` listed an expired token as valid. It would also drop the new guard rules and a revocation of all nodes. | Backups have version 2. The cost is that the old `epilog backup` cannot save from a new node. |
| After going back by a restore, a second upgrade left every voter unable to vote. The `witness.current` of the first attempt described another directory. | The changelog has the way back, which deletes that file. Run again, it worked. |
| The changelog did not say to rebuild programs that embed a replica. The old example never became ready; rebuilt, it did. | A step |
| `Txn`, `GetFleetStatus` and `VerifyFleet` gained options, which breaks a program's own interface for the client. No other exported name or field was lost or changed its type. | A step |
| The new `diff`, `history` and `status --site` fail at a site that is not upgraded. | The steps upgrade the commands last. |

We rejected a fix in code for the second fault: to prefer the bundle's witness of version 1 if it matches the Raft log. A disk
that is rolled back to before the upgrade matches that witness too, and must not vote.

Not run: the Debian package with its witness directory, a real disk, and more than 13 nodes.

## The fixture

`test/recovery/testdata/first-release.zip` is the store of a single voter of b42310f. Its secrets are `secret-of-NAME`.

| Index | Commit |
|---|---|
| 2 to 5 | The tokens `operator`, `bot` and `revoked`, and the revocation of the last |
| 6 | `first`, with the request ID `in-checkpoint` |
| 7, 8 | `routes/` is applied as blue, then as green. |
| 9, 10 | A guard on `routes/`, and a freeze of `frozen/` |
| 11, 12 | A site is added and retired. A checkpoint follows. |
| 13 | `second`, with the request ID `in-log` |

A first fixture had two replicas too. Its stored roster sent the nodes to the ports of the original cluster, so they took 15 s to
find each other, and sent packets to ports that the test had not reserved. The store's own fixtures cover replicas at
different checkpoints.
