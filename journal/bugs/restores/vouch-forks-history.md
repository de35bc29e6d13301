# A vouch forked the log within one history

Found by an independent tester (a model).

## How it showed

Three of five voters lost their disks while the other two were behind the sites. After the documented vouch:

- Newly acknowledged writes vanished, their indexes named other transactions, and `verify` passed.
- A site more than 10 s ahead answered linearizable and `min_index` reads with a lost value, at a staleness of 170 ms.
- By the code, a diverged site that was emptied could download the lost branch again.

## Cause

The new leader continued at the next sequence of the same history. Positions are ordered by history and then by sequence, so the lost branch outranked the
voters' for as long as it was longer. Every comparison that assumes one chain in a history was then wrong:

| Where | Compares | Now |
|---|---|---|
| `store`: applying a block, switching to a snapshot, making room | Sequences | Right, since a history has one chain |
| `catchup`: offers, targets and the spool | History, then sequences | The same |
| `consensus`: a usable store, compaction, Raft snapshots | History, then sequences | The same |
| `gossip`: heads and confirmations | Hashes, but only within 10 s of log | The same, and [a shorter log](shorter-log-confirms-lost-writes.md) is detected |
| Linearizable reads | Indexes, and any lower history passed | The leader's position must be in the node's history and not before its head |
| `min_index`, past reads, watches | Indexes, against the recorded lost ranges | A vouch records its range too, and reuses no index |
| Conditions | The same, at the receiving node only | [At the leader too](condition-on-lost-index.md) |
| `wait`, `verify`, `status` | Indexes | [With history and readiness](wait-counts-other-history.md) |
| `restore` | The store's position | [The witness too](restore-repeats-history.md) |

## Fix

A vouch starts a new history, numbered and recorded like a restore's. [The design page](../../../docs/design/consensus.md#vouching) has the protocol. Sites need no
new logic to follow it, so those of the previous release follow too. A node saves a state with lost writes as a backup before it replaces it.

These options were rejected by reasoning, and not built:

| Option | Why not |
|---|---|
| Compare hashes in each place above | It detects the fork, but indexes are still used twice, and nothing says which branch is the voters'. |
| Change the history inside the block log | A new block format, and every reader of the log assumes one history. It also leaves a returning voter with a higher term free to overwrite the new leader's entries. |
| Make `vouch` an offline restore of that voter's store | That store is often empty, and vouching for two voters would start two histories. |
| Found the new history with one voter, and add the others | Writes would have fewer copies than a majority of five until all had joined. |
| Let the leader switch its store first | Two leaders in turn could each start a history, and the unused one could outrank the used one. So the state is prepared, Raft commits one first block, and only then is it installed. |

The first version started the history within a second of the election, from the voters' stores, although reachable sites had more. The leader now catches up with
them first; `TestVouchKeepsWhatAReachableReplicaHolds` shows that. It costs at least 2 s, and 30 s if the holder of a newer block disappears.

One attempt failed. An emptied voter waited for its store to reach the position of the leader's Raft snapshot, but vouched voters apply no blocks, so no store
need ever reach it. A vouched voter now accepts the snapshot at once.

## Cost

- The leader writes a checkpoint, and writes stay refused until a majority of the voters has installed it. Every site installs it too. Watches end. The first
  version rewrote every chunk, and with 20 MB on a 20 Mbit/s link one run had no write for 30 s; the checkpoint now shares the unchanged chunks.
- A vouch that loses nothing costs the same, unless a majority of intact voters is reachable.
- Blocks that a voter held without knowing of their commit are kept, but [their indexes count as lost](vouch-loses-kept-index.md).
- Such a block can hold a write that its leader later refused, when it saw another block commit in its place. Nothing that survives tells it from an acknowledged one.
- A vouched voter's Raft messages have a new kind. Voters of earlier releases form no majority with it.
- If the leader's disk is lost after the first block has committed and before any node has the state, only a restore helps.
- A node with lost writes whose disk has no room for their backup waits for an operator. One that must free its old state before the download first asks other
  nodes what was lost; the first version overlooked that case.

## Tests

`TestVouchStartsAHistoryThatOutranksTheLostWrites` runs real processes; before the fix it acknowledged index 3 after the lost index 32. `consensus/branch_test.go`
has the protocol's cases; `TestRandomFaultsDuringBranch` passed 600 seeds. The fault scenario is `vouch`.

The simulator now keeps several histories. 2,000 seeds passed, with 565 vouches and 369 restores. Its first version failed one seed of 200: the disaster came
while the only survivor was still a learner in its own log, which is a documented limit that needs a restore. Disasters now wait until the members have settled.
