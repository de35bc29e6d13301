# A large override killed voters

**Found by** an independent tester (a model).

**How it showed.** An `override apply` of 38,000 keys of 4,000 bytes killed two of three voters of 512 MiB. One of 990,000 short keys killed a voter of 192 MiB beside a large leader.

**Cause.** The evaluation of an override returned before the checks of [long keys](long-keys-kill-each-leader.md) and of [the smallest voter](transaction-kills-smaller-voter.md). Nothing counted its entries, which copy each key and value once for each named site.

**Fix.** Each entry is reserved as it is built, and the entries pass both checks.

**Cost.** An override near the bound that used to commit, such as 32,000 of those long keys, is now `too_large`.

**Test.** `TestOverrideCountsItsEntriesForEachSite`.
