# Templates for proxies took over twice as long as with 40c47cac

**Found by** an independent tester (a model), in a review of the tracking of stored text.

**Cause.** Each word that starts like a keyword, such as `host-1` or `pool-a`, went through up to four regular expressions, and each action has one more call.

**Fix.** A table decides for ASCII words, and a comparison of prefixes precedes the patterns of syntax.

**Result.** `BenchmarkProxyTemplate`, 20,000 entries, milliseconds in three alternating runs on a busy machine:

| Actions | 40c47cac | Before | After |
|---|---|---|---|
| `{{.Key}}` | 54, 50, 48 | 162, 144, 131 | 56, 52, 52 |
| `{{nginx .Key}}` | 70, 61, 63 | 200, 187, 165 | 111, 90, 82 |
| `printf` | 176, 124, 146 | 341, 438, 355 | 212, 247, 275 |

Three earlier runs without 40c47cac showed less gain: 148, 110 and 151 ms against 101, 114 and 133 with `nginx`. The extra call remains, and so does the second formatting in `printf`. That is the cost of the tracking.
