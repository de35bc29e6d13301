# The overload scenario's timeout was raised after it failed

**Found by** a model's review of changed fault tests. `overload` limits the log to 4 Mbit/s, and gave rule sets 3 s instead of the workload's 1 s.

**Causes.** There were two.

- Staging had no burst. A rule set of 410 KB took over a second at 60% of the limit, although the same bytes in small writes would have passed sooner.
- The test had become impossible. Just before the timeout was raised, the rule set's prefix had been made versioned. Its letters do not compress in the log, so each
  rule set became 820 KB. The limit admits 500 KB in a second, and a burst of 250 KB.

**Fix.** Staging fills a fixed limit, since the sites' reports now guard their queues. It may run a second ahead, and writes do not lose their own burst to it. The first rule set now commits in 0.4 s.
The scenario has its timeout of 1 s again, and its rule set is unversioned, as it first was. That asks for 410 KB a second, where the timeout of 3 s asked for 273.

With 1 s and versions, 9de40e7 passed one run. The new admission failed one without the burst, and passed three with it. Those passes prove little: almost every later rule set
timed out, and the check of availability needs six calls in a period. Without versions, but still at 60% of the limit, about half timed out.

**Cost.** Under a fixed limit, all writes together may run 1.5 s ahead of it instead of 0.5 s.

**Tests.** `overload` and `TestRuleSetUsesTheBurstOfAFixedLimitWithoutRefusingWrites`.

In two runs of the final form, no write got `outcome_unknown`.

**A second review.** An independent tester (a model) judged that dropping the versions had eased the scenario too, and it had: no scenario staged version records under overload any more.
Both earlier forms now run. `overload` is as at 9de40e7, with versions and 3 s. `unversioned-overload` is the first form, with 1 s. Each passed once.

**What the passes hid.** The scenario did not count the rule sets' outcomes. Once it did, 25 of 27 were refused at once with `overloaded`, and none timed out: they have the flood's token, so that is the promised answer.
But nothing tested another token's rule set. With one added, 3 of 14 were refused, which breaks the promise of equal shares. The flood may take 90% of a fixed limit and staging a third,
so while any transaction was staged, the burst of all writes stayed used up, and an administrator's flood held it above every other token's threshold.
A token that takes under a tenth of the limit now gets twice the burst. Both scenarios require all of that token's rule sets to commit. `TestFloodBesideStagingKeepsOutNoLightToken` failed before.

A rule set of the flood's own token can still be admitted and then time out, since a third of the limit is too little for 1 s. That was 2 of 14 in one run.
