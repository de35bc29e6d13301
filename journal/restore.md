# Restoring into a new history

## Problem

Five voters must start from one identical position, by commands run on five hosts that cannot talk to each other yet. The
position must exceed everything that the lost cluster reached, and that cluster cannot be asked.

## Agreeing on the position

| Option | Verdict |
|---|---|
| The backup's history plus one | Two restores from one backup get one number, and replicas see two chains in one history. |
| A `--history` flag | Five chances to mistype, and the voters and tokens need flags too. |
| A plan file, created once | Chosen. The position's hash covers the plan, so different plans cannot form one cluster. |

A plan expires after 24 hours, and a voter that has advanced in its history refuses it: reuse would fork that history.

## Choosing the first index

These were compared by arithmetic, not built. The ceiling is 10^14, because Lua prints 14 digits.

| Option | Verdict |
|---|---|
| The backup's index plus a constant | A second restore from that backup reuses the indexes of the first. |
| The backup's index plus its age times the highest admitted rate | Restoring an old backup and then a newer one moves the index backward. |
| The wall clock times a rate | Chosen. It increases whichever backup is used. |

50,000 per second lasts until 2082. The highest default admission rate, 500,000, would last six years. So the bound
assumes an average below 50,000 transactions per second since the previous restore. A voter that still has the old data
checks it, and `--after-index` overrides it. Enforcing it at the leader was rejected: a slow clock would refuse all writes.

## What real processes found

The simulated test of a restore on a majority passed, because it restarted the survivors.

1. **A running survivor stopped the new cluster for good.** Founders' Raft IDs derive from their names. The old leader
   adopted the new configuration, then reported what those IDs had acknowledged in the old history, and both restored
   voters revoked themselves. It now forgets its peers when it adopts a higher history.
2. **A surviving majority never yielded** (60 s observed). Gossip looked at a higher history only when its own head
   stalled. It now pulls a block as soon as a peer claims one.
3. **Voters restored at new addresses took 82 s to reach the replicas** (40 s in a smaller run). Gossip joined the new log
   within seconds, but catch-up had no source until SWIM declared the old addresses dead. A node in a superseded history now
   takes the addresses of its gossip parents.

Reading the code found three more: the first leader would commit `genesis.json` over the restored tokens and roster; a
prefix condition on a lost index passed if the key count matched; and `store.Create` refused the undo record of a
largest key or value.

## Figures

One run: 203,856 keys, about 155 MB, on a 32-core machine with a load average above 100. The file had 26 MB. The backup
took 1.1 s, the plan 0.5 s, and the restore 1.7 to 1.9 s per voter. `epilog verify` printed the same digest before and after.
