# Leases

## Problem

Service discovery and locks needed another product. `put --ttl` can stand in for a lease, but each renewal is a write: 20,000 backends that renew
every 3 s are 6,700 changes a second, twice the guaranteed rate. They would reach every site, and make Traefik read its whole prefix without pause.

## Where a key's lease is stored

| Option | For | Against |
|---|---|---|
| A system record for each key, valid while its index equals the item's | The store does not change | Every etcd read and event needs a second lookup. `prev_kv`, past revisions and scoped followers each need the record of that moment too. |
| The unused elapsed deadline of a permanent item | No new field, no new flag | Every test of "has a deadline" and every copy of one would have to know of leases |
| **An attribute of the item** | Reads, events, undo records, backups and followers carry it unchanged. Any put replaces it, so no protocol needs to know of leases. | An operation grows from 104 to 112 bytes, and an item by 8 |

Only the last was built. The in-memory version of a change has exactly 64 bytes, so there alone the lease shares the deadline's field.

Reads of keys without a lease, before and after, in four alternating runs on 8 cores of a dedicated 32-core machine. Each median is within the range of the other.

| Benchmark | Before | After |
|---|---|---|
| A uniform `Get` of the reference data, CPU | 940 ns (860 to 994) | 909 ns (902 to 951) |
| A scan, for each item | 1,000 ns (987 to 1,179) | 1,045 ns (978 to 1,083) |
| `BenchmarkRange` of the etcd protocol | 18.5 µs (17.4 to 20.6) | 19.8 µs (17.0 to 20.3) |
| A put at the leader | 5.5 µs (4.7 to 5.6) | 5.4 µs (4.8 to 5.5) |

The attribute has one hazard: code that copies an item. A rollback would have restored a key with the ID of a lease that has ended, which nothing
would ever delete. And `apply` and `replace_prefix` skip a key whose value is equal, which would have left it on its lease. The model test checks
after each commit that every leased item has its lease.

## From a lease to its keys

| Option | Against |
|---|---|
| In the leader's memory, rebuilt by a scan, as in etcd | After an election no lease can end until the whole store is scanned |
| Index records that every write keeps exact | Every put and range delete of every protocol would have to read the old items first |
| **Index records that may be stale,** checked against the item | They must be bounded. They are swept when their count has doubled. |

## Renewals

| Option | Against |
|---|---|
| Logged | The problem above |
| Answered when the next heartbeat block commits | It needs no message, but takes up to 250 ms on an idle cluster |
| Answered from a leader's lease, without a round | Safety would depend on clock rates, which nothing else in consensus does |
| **Answered after ReadIndex,** in batches from each node | A round among the voters for each batch |

A new leader knows of no renewal, so it gives each lease its TTL and 3 s. Elections in quick succession therefore keep an abandoned lease alive,
as in etcd without lease checkpoints. Logging the remaining times would break "a renewal is not logged" for little gain.

A node calls the leader at most every 10 ms. With 20,000 leases on five voters that is 500 rounds a second, and the leader takes 0.42 cores, against 0.06 when idle.

## The end of a lease

The first plan was to delete the keys in the loop, as expiry does. That is only right for temporary values, which need no undo record. A prefix
may be marked after its keys got their lease, and 10,000 long keys do not fit a block. So the leader submits the end to itself as an ordinary write,
and staging, locks, versions and admission apply as they are.

At first the keys of an end were planned once, and a key that arrived later refused it. An independent tester (a model) showed that an expired lease of 5,000 keys then
outlived a writer that kept attaching new ones: its end is staged without the lock, so every attempt met a new key. Now each evaluation extends the plan.
Replacing the plan instead was wrong, as the new test showed: a staged delete of a key that had left the lease then removed a later, permanent value.

## Rule sets

| Option | Against |
|---|---|
| A leased key is an ordinary edit | Each registration displaces a kept version, the next `apply` deletes the live backends, and a rollback restores dead ones for good |
| It is a temporary value, which `apply` leaves alone | The best for users. But a hidden or pruned value could return after its lease has ended, and the commands, which plan the same diff, would need the lease in the HTTP API. |
| **A rule set refuses it** | Routers and discovered services need separate prefixes |

## Rights

etcd checks every key of the lease at each renewal, and lets anyone take a lease that has no key yet. A lease here stores the prefixes that its token
may write. The check then does not grow with the keys, survives a rotation, and no team can attach its key to another's lease and so lock that team out.
The price is that a lease that an administrator was granted is of no use to a narrower token.

## What the comparison with etcd 3.7.4 found

The same random requests went to both. They differed in two ways, both left as they are: etcd omits the lease from most `keys_only` ranges, because it answers those from
its index, and it reports a missing lease before a missing key, whereas here the key is checked before the request reaches the leader.
