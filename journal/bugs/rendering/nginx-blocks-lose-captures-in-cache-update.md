# Rendered nginx blocks lost `$1` in a background cache update

**Found by** an independent tester (a model), who tested [the fix that caused it](proxies-match-other-keys.md).

**How it showed.** With `--nginx-source` and `proxy_cache_background_update`, each update reached the backend with an empty `$1`.

**Cause.** The pattern that detects a difference in case has groups, and usually does not match. In a cloned subrequest, nginx then discards the captures all the same.

**Fix.** A second pattern always matches, and captures `$1` to `$9` again.

**Cost.** One more regular expression for each lookup. That was not measured.

**Test.** `TestNginxBlocksKeepTheCapturesInABackgroundCacheUpdate`.
