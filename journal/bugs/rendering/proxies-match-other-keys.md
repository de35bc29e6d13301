# nginx and HAProxy matched keys that Epilog does not

**Found by** an independent tester (a model).

**How it showed.** nginx answered `/SALE` from the key `/sale`. HAProxy blocked `2002:c000:207::1` for the key `192.0.2.0/24`. The manual had listed both as differences.

**Cause.** nginx lowers the case before it looks in a map's hash table. After a miss, HAProxy looks up the IPv4 address that a 6to4 address embeds.

**Fix.** `haproxy-ip-map` writes IPv4 networks in their mapped IPv6 form. HAProxy tries that form for an IPv4 client, and its second lookup finds no IPv4 entry.

**Failed attempt, for nginx.** Only a regular expression respects case, and those are tried one by one. A file inside the `map` block cannot name the source variable, so it cannot check a match from the hash table.
CPU time of a request that misses, in nginx 1.22, as the mean of 300:

| Keys | Hash table | Regular expressions |
|---|---|---|
| 100 | 23 µs | 51 µs |
| 1,000 | 33 µs | 132 µs |
| 10,000 | 38 µs | 706 µs |
| 100,000 | 68 µs | 8,071 µs |

So up to 10,000 keys that are not host names were written as regular expressions. A second tester (a model) showed that this misroutes traffic, because a match also resets `$1`.
With the key `shop.example:8443` and `proxy_pass http://$pool/$1`, which the released manual allows, the backend got `/` for `/api/orders/7` after an upgrade of `render`, and `--wait` passed.
That is worse than the bug, so the change was undone.

**Fix, for nginx.** With `--nginx-source`, the file holds whole blocks. One hash table gives the value, a second the key as it is spelled, and one regular expression matches if that differs from the source.
That match would reset `$1`, so its subject also holds `$1` to `$9`, and it captures them again. The separator is `$request_id`, because a client can put any fixed one into a capture.
The manual and the example use this form.

**Rejected.** An `if` in each `server` that compares the two: one that is forgotten misroutes silently. Refusing keys with letters in the old form: it would stop every map of host names, which is exact.

**Cost.** With 100,000 keys, in three alternating runs, a request that matches takes 32 to 33 µs of CPU time instead of 21 to 23. nginx starts in 0.18 s instead of 0.07, and peaks at 45 MiB instead of 29.

**Limit.** A file of entries for the user's own block ignores case, so it needs `--nginx-ignore-case`. A `map` has only those two kinds of key, so no such file both matches exactly and keeps `$1`.

**Tests.** `TestNginxMapKeepsShortKeysInItsHashTable`, and on the real programs `TestNginxMapAgreesWithLookups`, `TestNginxBlocksMatchTheCaseOfEveryKey`, `TestNginxBlocksKeepTheCapturesOfALocation` and `TestHAProxyIPMapIgnoresEmbeddedIPv4Addresses`.
