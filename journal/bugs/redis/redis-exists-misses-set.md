# `EXISTS` said that a set with members was absent

**Found by** an independent tester (a model). It had been documented as a limit.

**How it showed.** After `SADD blocklist IP`, the commands `EXISTS`, `TYPE`, `TTL`, `GET` and `SETNX` of `blocklist` answered as for an absent key.

**Cause.** A set is only a view of the keys under `blocklist/`, and these commands looked for the key `blocklist`.

**Fix.** If that key is absent and the name has no `/`, `:` or `.`, they look for a member, and answer as Redis does. `TYPE` is an error, because the view is a set and a hash at once.

**Names with a separator.** `SADD app:blocklist x` and `SET app:blocklist/x 1` store the same key. Redis says that `app:blocklist` exists after the first and not after the second, so no answer
from the stored keys is right for both. A first version looked for members under every name. That made `GET routes/example.com` an error beside `routes/example.com/api`, and
`EXISTS block:2001:db8::` true beside `block:2001:db8::1`, which would misroute programs that use no set. A record of each name that `SADD` has used would miss every existing set,
and every set that `apply` fills.

A second review agreed for stored data. That record would still make the sets that `SADD` creates from then on exact, so it is a partial fix, and was not built: it is a new system
record that every writer may put, which a leader of the third release refuses during an upgrade, and the leader would have to remove it with the set's last member, also at an expiry.

A third version made `EXISTS`, `TYPE`, `TTL` and `PTTL` of such a name an error. A tester (a model) showed that `EXISTS networks/10.0.0.0` beside `networks/10.0.0.0/8`
then failed, where Redis and the third release answer 0, and that each miss took 14 µs instead of 1. That is a proxy's ordinary lookup, so the change was undone.
Such names stay keys, and `EXISTS app:blocklist` is still 0.

So no rule on the stored format is right for both histories, which also store the same indexes and version. Two more ways were considered:

- Taking names with only `:` for sets swaps one wrong answer for another: `GET block:2001:db8::1` would fail beside `block:2001:db8::1/128`.
- Refusing `SADD` and `HSET` for such names leaves no wrong answer, but stops programs whose `SISMEMBER` and `HGET` are right today.

The record of names was considered a third time, and is not exact for new sets either. `export` and `import`, `apply` and a rollback all bring members back without it, so `EXISTS` of the same keys
would depend on how they arrived. Without removal by the leader, any writer could also grow the state by records that nobody can delete. It was not built.

**A fault of the fix.** `SETNX` gained a second condition, so a `MULTI` of 6,000 was refused. Another tester (a model) found that. Past the limit of conditions, only the node's own state
is now checked for members (`TestMultiOfSETNXMayDependOnAsManyKeysAsTheLimit`).

**Cost.** One seek for each lookup of an absent name without those characters. `GET routes` beside `routes/api` is now `WRONGTYPE`; `MGET` still gives null.

**Test.** `TestCommandsOnKeysSeeASetWithMembers`. Names with a separator were [fixed later by a stored type](../../protocol-meanings.md).
A name without one is only a key (`TestRedisKeyCommandsIgnoreUndeclaredPrefixes`).
