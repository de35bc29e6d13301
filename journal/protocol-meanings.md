# Requests that a protocol acknowledged but did not honour

## The type of a Redis name

`EXISTS app:blocklist` was 0 beside its members, because [the type was guessed from the name](bugs/redis/redis-exists-misses-set.md).

| Option | Verdict |
|---|---|
| A flag on each member | It needs no cleanup. But a lookup of an absent key must then search the keys below it for a flag: a seek for every miss, which was measured earlier at 14 µs against 1, and a scan when there are many. It also cannot tell `SADD a b/c` from `SADD a/b c`. |
| A marker among the user's keys | Scans, watches and rendered files would show it |
| A system record for each prefix | Chosen. A miss costs one more point lookup, without an allocation. |

The record had been rejected before, because the leader would have to remove it with the last member. It need not: a record without members means nothing, so a
background sweep is enough. Each write of a member puts the record again, so the sweep needs no lock.

Keys without a record first kept the old rule for names without a separator, so `EXISTS a` was still 1 after `SET a/b 1`, where Redis says 0. That rule is gone too.

| Keys | Options | Choice |
|---|---|---|
| Of format 2, which has no types | Forget their sets; take every prefix for a set; store what the old rule answered | The last, in the migration, which reads every key anyway. No answer changes at the upgrade. Every prefix would make `GET routes/example.com` an error beside `routes/example.com/api`. |
| Of a later `apply` | Take a marked prefix for a set; no type | No type. A mark says who owns the keys, not that a program uses them as a set, and `GET routes` would still fail. `EXISTS blocklist` is therefore 0 for a new set that only `apply` fills, which the changelog states. |

## An address in another spelling

| Option | Verdict |
|---|---|
| Convert the key | A read or a delete of the same bytes would miss it; [this was tried in the commands](key-types.md) |
| Let lookups find every spelling | One IPv6 address has thousands, so it needs a second index at every site. Proxies that read rendered files would still differ. |
| Refuse the put | Chosen, at the node that takes the request |

Some programs mean such keys, and an etcd or Redis client can send no flag. So a guard can allow them for a prefix. Padded octets are now refused too, although
`001.002.003.004` may be a version: a refusal names its remedy, and a block that never matches does not.

## A watch in a rebuilt cluster

etcd's protocol names no cluster in a request, so a resumed watch looks like one that starts in the future. Canceling whenever the node lacks the revision would make every
client of a lagging site read all its keys again. The node waits until its staleness is below the watch's age, which proves that the revision does not exist, and needs no
call to the leader. A new cluster that has already passed the revision cannot be recognized.

## Client-side caching

valkey-go turns tracking on when it connects, and ignores an error of `CLIENT CACHING YES`. Accepting the first command alone would let it keep an old value for
its whole lifetime. Real tracking needs a table of keys for each connection. Emptying the cache after each cached reply is correct by the protocol and needs two booleans.

## Flattening for Traefik

Traefik's rules apply only to keys in its sections. Applying them everywhere would refuse `{ports: {80: ...}}`, and rename the elements of long arrays, for users who never run Traefik.
A new flag would leave the documented command wrong by default.
