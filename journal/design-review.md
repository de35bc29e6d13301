# Design review

## Problem

The packages were written and tested separately. This review read the path of one write from the client protocols to a
replica's view, checked the documented API on `epilog dev`, and sent oversized, incomplete and concurrent requests to each
client protocol. The API behaved as documented. Nearly every defect was a limit that held for one connection, watcher or
process, but not for several.

## Wrong answers and unsafe defaults

| Defect | Evidence | Change |
|---|---|---|
| A replica on another cluster's data directory served that data | Reproduced: a linearizable read returned the other cluster's value, with a staleness of 69 ms. Its longer log passed for one that is ahead. | The authority's certificate has a cluster ID that survives rotation, and the directory records it |
| Nothing locked the data directory | Read: a second process recovered, and so truncated, the store before it failed to bind the peer port | `flock` on the directory, also for a restore |
| A witness file inside the data directory was accepted | Read: a volume snapshot rolls both back | The voter refuses to start |
| Staleness omitted suspended time | A documented caveat | See below |
| A watch from an old revision could never finish a replay longer than 1 s | Read: the progress timeout cancelled it each time | That timeout ends only waits |
| 512 anonymous reads that wait for an index filled the budget of small writes | Read | Reads have their own budget |
| `verify` ignored tokens, guards, freezes, revocations and the roster | Read | They are in the digest |
| An atomic `import` dropped one of two values of a key | A documented caveat | It names both lines. `--non-atomic` cannot, in bounded memory. |

Each has a regression test.

**Cluster identity.** Verifying the signature of the last local block was rejected: a site that is offline during a
rotation would fail it. Requiring a peer with the same head was rejected too: replicas of one old cluster confirm each other.

**Suspend.** Reading `CLOCK_BOOTTIME` from Go is a system call, and every view reads the staleness. Each suspension moves
the wall clock against the monotonic one, so the call is made only then. The second clock reading raises the cost from
38-43 ns to 75-79 ns for each view. The test injects the clock readings; no machine was suspended.

## Memory

Peak resident memory of a replica that starts at about 47 MiB. One run each, on a loaded 32-core host.

| Load | Before | After |
|---|---|---|
| 20 HTTP watchers of a transaction of 1,000,000 keys | 4,762 MiB, 15 s | 623 MiB, 20 s |
| 40 gRPC connections, each with 8 incomplete requests of 4 MB | 2,312 MiB | 481 MiB |
| 2 gRPC connections, each with 1,000 unread responses of 900 KB | 1,775 MiB | 541 MiB |
| 8 gRPC transactions of 1,000,000 empty operations | 1,369 MiB | 130 MiB |
| 8 gateway transactions of 1,300,000 empty comparisons | 1,477 MiB | 64 MiB |
| 150 waiting RESP requests of 200,000 empty arguments | 3,074 MiB, from 398 | 409 MiB |

Two assumptions were wrong. Input size does not bound memory: four bytes of protobuf became about 170 decoded, so the budget
now counts messages before decoding. And watchers do not share a large transaction: the 12 MiB fragment cache is too small
for that. They now take turns, and a turn expires after 5 s so that a slow client cannot stop the others. That makes this
one bound soft: clients that read slowly without stalling can still accumulate copies.

## Structure

The imports have no cycle. `deadcode` reported only public API and functions that tests or `bench/peers` use. Sleeping
with a context, coalesced notification, CRC-32C, durable directory creation, range intersection and the atomic
`--output` file each had several copies and now have one. The fault checker keeps its own protocol clients, because it
must be independent of the code that it checks.

Reading the code that uses Raft, the WAL, memberlist and the UDP socket options, and the order of the syncs, found no
defect, nor did a search for mapped bytes that outlive their view. The gRPC server now reports frames on unopened streams,
oversized frames and other content types as the specifications require, and times out incomplete requests and idle
connections. A flood of resets was already bounded, because a reset stream counts until its handler returns.

## Second pass

It followed the README and the operations and backup pages on a fresh clone, with typical mistakes, and reread each caveat.
The comparison with the libraries' source did find three defects; see [library-use.md](library-use.md).

| Defect, each reproduced | Change |
|---|---|
| A blocklist entry such as `2001:DB8::/32` or `192.0.2.7/24` was published and never matched. The API page excused it. | Rule files get the canonical spelling. Host bits are an error, because masking them would be a guess. Records and `put` keep exact keys. |
| A second `guard set` dropped the first one's schema | It asks if a rule would be removed |
| `token create --write ""`, as from an unset variable, granted every key | It asks, and so does `history unmark` |
| An endpoint URL that ended in `/v1` made every key absent, with exit code 3 | The client requires the index header on a missing key |
| An empty token file selected a local cluster's administrator token, and one with a byte-order mark was refused | The first is an error, and the second works |

144 variants of rule files and site lists, with other encodings, separators and line endings, gave no silent misreading.

Of 157 pairs of similar text, nearly all were import lists and constant blocks. A comparison of function bodies by their
tokens was more useful. The real copies were the tests' assertions and node start, and three tables of the reference round
trips. `gossip` still has default egress rates beside those of `node`; only simulations and tests use them.

## Left as it is

- **A replica's etcd listener answers linearizable reads locally.** The proxies that use it ask for them and must work at a
  site that is cut off. It refuses writes, so no client can miss its own.
- **A diverged replica waits for an operator,** and serves its own state with growing staleness. It can diverge only after
  `member vouch` or a fault outside the promises, and may then hold the only copy of acknowledged writes. An automatic
  repair would destroy them.
- **A disk error while a verified value is copied into a response** ends the process instead of starting a repair. It
  costs a restart, never a wrong answer.
- **Clients without a token can fill the etcd listener's budget** and cause refusals there. HTTP, RESP and replication
  have separate budgets.
