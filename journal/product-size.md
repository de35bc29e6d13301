# Making the product smaller

## Problem

The product had 73,206 lines of Go at ca4a3d0, without tests, the harness and the benchmarks. Fixes added about 2,000.
The count leaves out `examples`, `journal` and `test` too, and includes the packages that only tests import.
The goal was to remove 1,500 by simplification alone: the same behaviour, no test loosened, no lines joined and no useful comment deleted.

**The goal was missed.** A first search removed 279 lines, and a [second](#second-search) 80 of the 2,144 that were over by then. Later fixes brought the product to 75,786 lines.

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
| One generic merge for `kv.Merge`, the write set and the guards | 25 | An indirection for each key on the write path |
| One roster for the fleet view and the node | | The node's lags by up to a second, and a wait needs the roster at its index |
| A generic encoding of fleet reports | | A rolling upgrade needs the present bytes |
| Drop the witness of format 1 and request IDs without a scope | | Data of formats 1 and 2 must open |
| Stop reporting the log format | | It is documented |
| Check that the cluster is stopped inside the restore's `Apply` | | The CLI asks for confirmation between the check and the restore |

## Second search

It read these whole: `api`, `cli`, `node`, `service`, `model`, `base`, `client`, `replica`, `leader` without `policy`, `versions` and `pacing`, and
`membership`, `auth` and `watch`. It looked for what a library does, logic that each protocol repeats, parallel types, and options that nobody sets.

The wrong guess was the same as before. Logic that was written twice came to 69 lines. A new listing of what only tests use found no
option, only a few counters and accessors. Of 36 parameters, routes and commands that looked optional, the manual has all that are over a few lines.

| Change | Lines |
|---|---|
| `node` builds and closes the applier. `catchup` takes it as a parameter, and no longer orders its shutdown. The first search had estimated no gain | −11 |
| One function each to split `host:port`, find a common prefix, extend a range, convert an expiry and parse certificates. History counts keys with `CountKeys`, and adapters wait with `CheckRead`. A mounted handler names its access rule. The staleness estimate is a method of `service.Node`. `apitypes` has no aliases | −69 |

`BenchmarkRead` and `BenchmarkRange` did not change beyond their noise, which was 20% on a shared machine.
Two effects are visible: the `cert` commands refuse a certificate file with trailing text, as a node does, and a malformed address has one error message.

| Rejected | Lines, estimated | Why not |
|---|---|---|
| Join small files. Package clauses and imports are 6,000 lines | 9 a file | Commit c275907 joined 22, for 145 lines. It made no logic smaller and gave several files two jobs, so it was reverted for all but one |
| Struct tags in place of the decoder of items and operations; `protojson` in place of the etcd gateway's encoder; a plain sort of rule sets | 400 | Each was written for speed, on bodies of up to a million keys |
| One type for the settings of `bundle`, `node` and `server` | 60 | `node` would carry the flags' help texts, and Mbit/s in place of bytes |
| One Prometheus counter in place of each protocol's `Stats` | 45 | The adapters would import the metrics library, and Redis's `INFO` needs its own |
| `cmux` in place of the etcd listener's routing | 50 | The stall timeouts need their own connection type anyway |
| One function for the five calls that poll several peers at once | 5 | Each stops on another condition |
| Drop `keep_versions`, `progress_only` and the `/v3beta/` paths, which no command uses | 70 | The first two are documented, and older etcd clients use the third |

A much larger reduction means removing a feature or a measured optimization. That is a decision about the product, and not a refactoring.
