# Making the product smaller

## Problem

The product had 73,206 lines of Go at ca4a3d0, without tests, the harness and the benchmarks. Fixes added about 2,000.
The goal was to remove 1,500 by simplification alone: the same behaviour, no test loosened, no lines joined and no useful comment deleted.

**The goal was missed.** The changes below remove 279 lines.

## Method

| Search | Found |
|---|---|
| `deadcode`, from the commands | 6 unreachable functions |
| A type-based listing of fields that nothing reads, and of declarations that only tests use | A few counters and accessors. Most hits are interface methods, map keys, and statistics that tests assert on |
| `dupl` at 45 tokens | Only pairs of 3 to 8 lines |
| `modernize` | 2 trivial rewrites |
| Reading most packages. Gossip, the reliable transport and the store's watch package were not read | Everything else below |

The wrong guess was that a tree this large holds a few whole mechanisms twice. The repetition that was left was in plumbing, a few lines at each site.

## Changes

| Change | Lines |
|---|---|
| Code that nothing calls: uncached file reads and writes, stepwise compression, three consensus counters, the peer's protocol version, three store accessors | −86 |
| Member changes and audit records are types of `model`, and matching is part of `store`. `leader` no longer imports `service`, and a lint rule keeps it so | −35 |
| The CLI connects in one provider, for every command that takes a client | −75 |
| One helper each for JSON files, text files and waiting. A restore loads each voter's credentials once. The store's integrity checks are required methods of `consensus.Store` | −59 |
| A route's JSON body is decoded in one place | −24 |

Two effects are visible. A command now reports a bad deployment file or connection before it checks its own arguments or asks for confirmation.
Errors about a token file, a genesis file or a renderer's state are worded slightly differently.

The 12 directories of `internal/` now have no import cycle and no upward import. Before, `leader` imported `service`.

## Rejected

| Idea | Lines, estimated | Why not |
|---|---|---|
| Move the packages that only tests import, such as `powerloss` and `transporttest`, into the harness | 1,470 | The binary would be the same, and the earlier count includes 1,340 of them |
| Move help texts into embedded files | | The same text in another file, further from its flags |
| Let `node` build the applier, instead of `catchup` | 0 | It moves about 100 lines, and the tests of catch-up would have to repeat them |
| One generic merge for `kv.Merge`, the write set and the guards | 25 | An indirection for each key on the write path |
| One roster for the fleet view and the node | | The node's lags by up to a second, and a wait needs the roster at its index |
| A generic encoding of fleet reports | | A rolling upgrade needs the present bytes |
| Drop the witness of format 1 and request IDs without a scope | | Data of formats 1 and 2 must open |
| Stop reporting the log format | | It is documented |
| Check that the cluster is stopped inside the restore's `Apply` | | The CLI asks for confirmation between the check and the restore |

A much larger reduction means removing a feature or a measured optimization. That is a decision about the product, and not a refactoring.
