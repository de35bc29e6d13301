# Fault check of the third release

A model that wrote none of the system checked commit 23617d2 against the [guarantees](../docs/guarantees.md).
[Tests of the guarantees](../docs/design/guarantee-tests.md) lists each promise and its checks. No run found a wrong answer or a lost write.
Two simulator seeds stopped committing, and that fault was [fixed afterwards](promotion-commit.md).

| Run | Result |
|---|---|
| All 54 scenarios, seed 1, on a shared 32-core host with a load average of 38 to 234 | All passed: 3.5 million operations checked for linearizability, and 2.3 million reads for freshness |
| An earlier attempt, at a load average of up to 410 | Stopped after 13 scenarios, of which **4 failed**; see below |
| Simulator, seeds 1 to 10,000 | 9,998 passed; **4206 and 6294 failed** `convergence` |
| Power loss on separate virtual machines | Passed |
| `rolling-upgrade` from the binary of ca4a3d0 | Passed; the longest gap in writes was 0.36 s |
| Data and backups of b42310f and ca4a3d0 | Opened whole |

## Three voters can stop electing

Both seeds have three voters, one of which is being promoted from learner.

1. The leader commits the promotion with the one other voter, and applies it.
2. The leader loses its disk or its witness before the other two learn of that commit.
3. Both hold the entry, but Raft applies a configuration only once it knows of its commit. So one still needs the old leader's vote, and the other
   is still a learner. The old leader needs a majority to readmit it.

In seed 6294 both had applied index 52, and the promotion was 53. Their status already listed three voters, because probes had spread that configuration.
Nothing is lost, but writes wait for an operator. With five voters, three of the four remain, so by our reading it takes a second lost disk.

The fault is older than this release. ca4a3d0 passed 21,237 seeds, but a copy of its simulator that empties the leader's disk at the first
promotion stopped in the same way in 1 of 600 seeds.

| Option | Why it was not taken |
|---|---|
| Advance the commit index to a configuration that a probe announces | It would help only 6294. In 4206 the leader was rolled back, so no node knew of the commit. |
| Use a configuration as soon as it is in the log | It would help both, but etcd's Raft does not work that way. That is no change for a frozen release. |
| Let the simulator count a voter as intact only once the others know of its promotion | That loosens a fault test, and hides the limit. |

## Power loss

Five voters and three sites each had a machine, and a ninth ran `epilog-bench check` for 180 s over all three protocols. The voters lost 5% of what they sent, and
the log retention was 5 s. Seven cuts dropped every unsynced write: of a voter and a site, of all voters (three times, once just after their restart), of all sites,
and of all nodes (twice). The nodes discarded a torn log tail 26 times. 163,293 operations were checked, and all eight nodes ended equal at index 52,683.

## Upgrades

`rolling-upgrade` is repeatable. A script ran the other steps once for each old binary, with five voters, four sites, 200,000 keys, a token, a guard and
versions. It followed the changelog under reads and writes, and compared each answer and then every node's export. It then restored the old backup and compared again.
At an earlier commit, twelve commands of each old client also worked against the new nodes, and the first release's embedded example compiled. Only that release's `backup` failed, as the changelog says.

The changelog's steps for b42310f lacked one: a replica with an etcd listener needs `etcd-mode`.

## New scenarios

They combine this release's changes with faults. Three were also run against ca4a3d0, to show that they can fail.

| Scenario | At 23617d2 | With ca4a3d0 |
|---|---|---|
| `rebuilt-majority` | Writes are refused until the disks return | A second cluster forms, and acknowledged writes are lost |
| `disk-stays-full` | Both nodes recover | The replica is still stale after 76 s |
| `floor` | All 4,470 writes commit | 868 get `overloaded` |
| `feeder-loss`, `random-leaves`, `two-rebuilt-voters`, `interrupted-download` | Passed | |
| `busy-core` | Passed; the leaves' checkpoints took up to 42 s to catch up | |

A full disk may have to wait for the next certified checkpoint. That took 44 s in one run under load, and can take the log retention when writes are few.

Their first versions had mistakes, which were corrected before they were kept:

- `rolling-upgrade` waited for a second trimming of the log. A source keeps a downloaded checkpoint, and the log after it, for five minutes.
- `disk-stays-full` expected a new leader, but the leader freed its space in 14 ms. It also counted its own flood of writes as a healthy period.
- `interrupted-download` had a link of 12 Mbit/s. Gossip alone takes about 10 in so small a fleet, so the download stalled, with ca4a3d0 too. That version also put every
  node on a loop device, and saw two elections during its large transaction. They did not recur without those devices, and their cause was not found.

## Failures on an overloaded host

The first attempt shared the host with the race tests. `kill-all`, `kill-three-voters` and `pause-two-voters` failed `availability`. `backlog` also failed `freshness`, and its writes
stopped for 17 s. The unfinished `rolling-upgrade` and `island` had violated `freshness` too. The second attempt ran the same scenarios and seed, and explains these failures without replacing them.

`backlog` is the most sensitive, because a 400 KB rule set has 1 s beside an 80 MB transaction. It ran at the same time with this release and with ca4a3d0:

| Load average | This release | ca4a3d0 |
|---|---|---|
| 94 to 136, before the freeze | 1 of 5 passed | 3 of 5 passed |
| 32 to 37, at 23617d2 | 2 of 2; the transaction took 5.3 s | 2 of 2; 4.3 to 4.6 s |

Staging now follows the sites' spare CPU, so it is probably slower on a saturated host. Five pairs do not prove that.
