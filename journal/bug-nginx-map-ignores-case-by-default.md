# An nginx map ignored case by default, and still does for host names (open)

**Found by** an independent tester (a model). The [first fix](bug-proxies-match-other-keys.md) needed `--nginx-source`.

**How it showed.** With `map $uri $result { include routes.map; }` and no flag, nginx answered `/SALE` from the key `/sale`.

**Cause.** nginx lowers the case before it looks in a map's hash table.

**Why no file of entries is right for every configuration.** Such a file cannot open or close a block, and does not know the map's source. A hash entry matches in any case, and its value
cannot compare anything. A regular expression is exact, but nginx replaces the request's numbered captures at each match, before it evaluates the value.

**Fix.** Each key gets the form whose cost it does not notice. Host names and addresses have no case, and `$host` is in lower case, so they stay in the hash table, as do keys without letters.
Every other key is an exact regular expression. So are long keys, which used to ignore case.

The earlier attempt was undone because it made `shop.example:8443` a regular expression, which cost `$1` and gained nothing. It also left sets of over 10,000 keys inexact. Now a port,
an IPv6 address, and a single label beside a domain count as host names, and such a large set is refused.

**Cost.** A configuration that uses `$1` after a match of a path or a word must name that capture. `render` cannot see that, so it logs a warning, and the changelog has the step.
A miss tries every regular expression: 706 µs for 10,000 in the earlier measurement, against 38 µs. A larger set needs `--nginx-source`, which has neither cost. `apply` refuses
the regular expressions of a rendered file as input.

**Rejected.** Reading nginx's configuration for the source and for `$1`: `render` may run where that is not, and the file would differ between sites. Keeping the old form for an existing file: a rebuilt site would answer differently.

**Still open.** A key that looks like a host name, such as `report.pdf`, matches in any case unless `--nginx-source` is given. The file is the same as for a map of `$host`, where a regular expression would only break `$1`.
`TestNginxMapMatchesTheCaseOfEveryKey` is expected to fail.

The cost is open too. A second tester (a model) upgraded only `render` under `map $http_x_tenant` and `proxy_pass http://$pool/$1`: the backend got `/` for `/api/orders/7`, and `--wait` passed.
A map of 10,001 paths stopped following, and `--wait` failed. `TestNginxMapOfWordsKeepsTheCapturesOfALocation` is expected to fail for `$1`, and shows that a named capture is kept.

**Tests.** `TestNginxMapMatchesTheCaseOfOtherKeys`, `TestNginxMapKeepsHostNamesAndKeysWithoutLettersInItsHashTable` and `TestNginxMapRefusesTooManyRegularExpressions`. On real nginx, `TestNginxMapMatchesTheCaseOfPathsAndWords`
and `TestNginxMapOfHostNamesKeepsTheCapturesOfALocation`.
