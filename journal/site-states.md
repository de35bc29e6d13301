# Reading a site's state

## Problem

A rollout or an override gives some sites another state than the rest, at the same index. Every protocol has to show that state whole, and a stage or an abort
has to be one small record whatever the size of the rule set. Reads that have nothing to do with an overlay must not pay for it.
[The design page](../docs/design/overlays.md) describes the result.

## Where the entries live

| Option | Result |
|---|---|
| A key space of its own, compressed like user keys | Not built. The two private spaces follow the system space in the manifests of format 2, and the write set, backups, patches and the follower's filter each assume two public spaces. |
| System items, keyed by the overlay's ID and the user's key | Chosen. Staging, checkpoints, snapshots and backups needed no change. The price is that entries are not compressed on disk, and that each key is 30 bytes longer. |
| The upstream resolves for a scoped follower, and sends plain keys | Rejected: an abort would cost a narrow link the whole rule set, and the follower would lack the base for its clients' writes. |

The key shapes of the entries were first to be computed by the leader and stored in the record. The chunks and layers already have them, shifted by the constant length of the entries' prefix, so nothing is stored.

## Watches

| Option | Result |
|---|---|
| Each watcher tracks the overlays as it reads the log | Rejected: it needs the state at its start in any case, and must not skip blocks. |
| Always compare the two states | Rejected: every resumed HTTP watch would replay a checkpoint, and reach back half as far, also for keys that never had an overlay. |
| Keep ended records, and decide from the current state whether an overlay can have touched the range | Chosen. The watcher has no state of its own. |

The first version was wrong for large rollouts. When 1,000,000 keys became the base, each watcher copied and sorted them, and looked each up in both states, to find that nothing
had changed. On a loaded machine that took 5.5 s without a line to the client, whose idle timeout is 5 s, so it would have reconnected and started again. Merging two scans took 2.0 s there, in constant memory,
and watchers of one range now share the result.

After an abort, an event carries the abort's index as the key's revision, but a read shows the base's lower one. A floor on the revisions of the whole prefix was considered. It would have made every later
conditional write from that site fail, because the leader compares with the base. Traefik and CoreDNS follow a start, a stage, an abort and a finish without it.

## Reads

`go test ./internal/store/overlay -run '^$' -bench .` has 1,000,000 addresses under each of two prefixes, in chunks, without compression, and reads them at random. Each read opens its state.
The first version resolved every key in full, and switched goroutines for each scanned entry. These are single runs on a shared machine, as a fraction of the same run's rate without an overlay:

| Inside a rollout of every key | Get | Batch of 16 | CIDR match | Scan of 1,000 |
|---|---|---|---|---|
| Entry and base for each key; the batch reads the base first | 0.28 | 0.19 | 0.39 | 0.21 |
| The base only if the key can be temporary; entries prefetched together; 64 entries for each switch | 0.94 | 0.81 | 0.91 | 0.47 |

That machine's noise flattered the second row. Three alternating runs of commit 5e321d52 against 1d566645, on an idle one, gave these medians in nanoseconds:

| | Get | Batch of 16 | CIDR match | Scan of 1,000 |
|---|---|---|---|---|
| Before overlays existed | 642 | 5,389 | 863 | 147,500 |
| No overlay | 604 | 5,588 | 837 | 154,900 |
| Outside a rollout | 685 | 5,110 | 875 | 151,800 |
| Inside one that changes 1% | 780 | 6,691 | 997 | 179,700 |
| Inside one that changes every key | 902 | 9,537 | 1,140 | 448,800 |

A get outside a rollout lost time in the map of stacks, so the node's own stack is now found by one comparison. [Performance](../docs/performance.md#rollouts) has the figures since. That host's speed drifted by more than the change's gain, which is therefore not established.

A scan under a rollout of every key must read two records for each one that it yields, so it cannot exceed half of the plain rate. Where the base's shards hold expiring keys, a lookup that finds an entry
reads the base too, and is then as slow as in the first row.
