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

**Still open.** `nginx-map` ignores case, which `TestNginxMapMatchesTheCaseOfEveryKey` shows. A `map` has only these two kinds of key, so no file both matches exactly and keeps `$1`.

**Test.** `TestNginxMapKeepsShortKeysInItsHashTable`, and on the real programs `TestNginxMapAgreesWithLookups` and `TestHAProxyIPMapIgnoresEmbeddedIPv4Addresses`.
