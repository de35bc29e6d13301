# Simulating the whole cluster

## Problem

Consensus, gossip and catch-up each had a seeded simulation, and each replaced the others with an oracle: in the
consensus tests a lagging store simply jumped to the head. Nothing tested the interactions.

## Design

| Option | Verdict |
|---|---|
| Real nodes under `testing/synctest` | Not built. Goroutine order does not come from the seed, so a failure would not replay. |
| The real store, on files | Not built. It has its own crash tests, and would limit the number of seeds and nodes. |
| Production `Core`s, with a store that holds only sequences | Chosen. A block is compared with the one history when it enters a node, so all nodes share its content and the state after it. A small seed costs 0.18 s of CPU, and one of 1,000 nodes 32 s. |

The cost is that the `Runner`s exist a second time as models, and can drift from them. The reference store is shared with
the sequencer's tests, and the installer model with the rejoin simulation. The other simulations' drivers are built
around their oracles, and stayed separate.

## Bugs found

No safety check has failed on production code. Convergence failed for three reasons, in 20 of the first 2,000 seeds and
in one of about 19,000 after those. The seeds refer to the code of that time.

| Seed | Failure | Fix | Smallest case |
|---|---|---|---|
| 4 | Log damage left a voter's store at block 4 and its Raft marker at 8. Raft supplied every new block, gossip delivers only blocks from peers, and so catch-up never heard of the gap. | Gossip also delivers what Raft has not applied within 500 ms. | `TestBlocksThatRaftCannotApplyAreDelivered` |
| 15464 | A voter with a damaged chunk followed Raft, so it spooled nothing. Each snapshot outlasted the peers' log retention and never finished. | The same. The first fix for seed 4 delivered only after a gap, which was too narrow. | The same |
| 74 | Two of three voters needed a snapshot. Every other node had trimmed up to an uncertified checkpoint, and certifying it needed those voters. | A voter keeps its newest certified checkpoint. | `TestVoterKeepsCertifiedCheckpointBeyondRetention` |

On real processes, flipping a bit in two of three voters' block logs after Raft had compacted left a voter unready for the
whole 90 s timeout in one of three runs. The outcome is a race: one block pulled from a peer starts catch-up. The first
attempt restarted only the damaged voters, and did not fail.

## Seeded bugs

Each of these was put into a copy of the production code, and seeds were run from 1.

| Bug | Check | First seed |
|---|---|---|
| Staleness is dated from a reply's arrival | staleness | 1 |
| A confirmation counts before its block is applied | staleness | 1 |
| A read round does not wait for a majority | staleness | 1 |
| Request IDs of uncommitted blocks are forgotten | retries | 1 |
| A leader proposes before applying earlier terms | convergence | 1 |
| A staged transaction ignores conflicts | results | 14 |
| A former leader assumes that its block committed | durability | 58 |
| Raft compacts beyond the store's last sync | durability | 1 |
| A voter ignores its witness file | durability | 11 |

**The last two passed 300 seeds at first.** Catch-up and the peers' records of acknowledgements can mask them, and a lost
write needs several coincidences. Both invariants are now checked directly at each WAL write.

Seven bugs in the drivers stay as `TestChecksDetectSeededBugs`, among them acknowledging before the sync and gossiping
before the commit.

## Runs after the last fix

| Cluster | Seeds | Failures | Virtual time | Crashes | Leaders | Snapshots | Acknowledged writes | CPU time |
|---|---|---|---|---|---|---|---|---|
| 3 to 13 nodes | 14001 to 24000 | 0 | 44 h | 117,178 | 37,686 | 8,878 | 2,273,480 | 30 min |
| 995 replicas | 1 to 12 | 0 | 192 s | 10,575 | 51 | 295 | 3,272 | 6 min |

Before that fix, seeds 1 to 14000 passed, as did 20 with 995 replicas, 200 with 40 replicas and 200 with 90 s of faults.

## Two failures of the model itself

Two of 10,000 seeds failed at d828f0e. Both were traced, and neither was a fault of the product.

- **Seed 3703.** An append of term 6 reached a voter five seconds late, after a vouch had replaced the history. Two other voters had acknowledged that entry in term 6, before any vouch, so it was committed, and
  the new history kept it. The check had refused all growth of a replaced history. It now allows a block that follows that history's head, if it was proposed before the replacement and the voter is still in its term.
  A first version allowed any block of such a term. An independent tester (a model) found that too broad: an old leader could have gone on committing new writes.
- **Seed 3247.** The model's installation of a branch emptied a completed download while catch-up was installing it. The real store leaves the download alone and refuses to move backward, and the model now does the same.
