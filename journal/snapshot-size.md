# The size of a snapshot

## Problem

In the full run of ca4a3d0 a snapshot was 835 MB, against 665 for the compacted store. A receiver's core needs about 57 ms for each MB, so the
difference is ten seconds of a rejoin.

## Options

No new run was made. The figures are those of [incremental-checkpoints.md](incremental-checkpoints.md), for the reference data. The log adds 50 GB a day to each.

| Option | Snapshot | Checkpoint writes, GB a day | Rolls from ca4a3d0 |
|---|---|---|---|
| **Compact at 30% of a shard, as now** | 880 MB | 87 | Yes |
| At 20% | 836 MB, 5% less | 107 | No |
| At 15% | 814 MB, 7.5% less | 130 | No |
| Checkpoints every 30 s, or every 2 minutes | 883, 882 MB | 105, 69 | Yes |
| A full checkpoint every hour | Smaller only for the minutes after it | About 18 more, in one burst at every site | Yes |

Even the compacted store grew to 752 MB in that run, so patches are 17% of a snapshot, and the rest is new data.

## Decision

The layout stays. A replica writes 135 GB a day, and the limit is 150. Compacting at 20% would pass that limit to save 5% of a rejoin.

It would also end the rolling upgrade. The threshold decides the bytes of every checkpoint, and a node of ca4a3d0 takes another manifest for damage and
refuses reads. A change needs a record in the log that switches the rule, written only once every node has reported that it knows it.
That gate is worth building together with a format that saves more than 5%.
