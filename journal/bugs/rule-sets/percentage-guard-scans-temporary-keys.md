# A percentage guard beside many temporary blocks allowed about 20 writes a second

**Found by** an independent tester (a model).

**How it showed.** A rule set had 1,000 permanent keys, 200,000 temporary blocks and `max_add_percent`. Of 2,400 puts at 300 a second, about 550 committed. The others timed out.

**Cause.** `measureShare` scanned past all temporary keys to find the few permanent ones that a percentage needs. So each put became a job that locked the prefix for 50 ms.

**Fix.** A scan that skips many keys leaves those that it has counted in the guard's `countedKeyCache`. The next check looks each of them up again and scans only if too few still count, so no
result depends on the cache. All 2,400 puts commit, with a median of 4 ms.

**Cost.** Up to `maxCachedKeysSize` for each such rule set on the leader. The scan that fills the cache takes up to three times as long. [A refusal](../admission/guard-refusal-locks-prefix.md) still scans everything.

**Test.** `TestPercentageGuardScansTemporaryKeysOnlyOnce`.
