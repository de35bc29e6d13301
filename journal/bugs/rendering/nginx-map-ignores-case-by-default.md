# An nginx map ignored case by default

**Found by** an independent tester (a model). The [first fix](proxies-match-other-keys.md) needs `--nginx-source`.

**How it showed.** With `map $uri $result { include routes.map; }` and no flag, nginx answers `/SALE` from the key `/sale`.

**Cause.** nginx lowers the case before it looks in a map's hash table.

**Why no file of entries is right for every configuration.** Such a file cannot open or close a block, and does not know the map's source. A hash entry matches in any case, and its value
cannot compare anything. A regular expression is exact, but nginx replaces the request's numbered captures at each match, before it evaluates the value.

**Failed attempt (af491381, undone).** Host names, addresses and keys without letters stayed in the hash table, and every other key became an exact regular expression. A miss tries them all,
706 µs for 10,000 against 38 µs, so larger sets were refused. A second tester (a model) then upgraded only `render`, under configurations that follow the third release's manual:

- With `map $http_x_tenant` and `proxy_pass http://$pool/$1`, the backend got `/` for `/api/orders/7`, and `--wait` passed.
- A map of 10,001 paths stopped following.

A silent misroute of every request after an upgrade is worse than a match that the third release documents. A key such as `report.pdf` also still matched in any case.

**Rejected.** Reading nginx's configuration for the source and for `$1`: `render` may run where that is not, and the file would differ between sites. Keeping the old form for an existing file: a rebuilt site would answer differently.

**Fix.** There is no default: `nginx-map` needs `--nginx-source` or `--nginx-ignore-case`.

**Test.** `TestNginxMapMatchesTheCaseOfEveryKey`.
