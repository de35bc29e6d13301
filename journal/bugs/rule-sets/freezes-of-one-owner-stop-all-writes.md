# The freezes of one team stopped every write, even after a restart

**Found by** an independent tester (a model).

**How it showed.** A token with `--own search/` sent three transactions of 10,000 freezes with reasons of 18 KB. No write succeeded afterwards, the term kept rising, and `status` said that writes were available.

**Cause.** After each change of a guard, a freeze or a mark, and at each new leader, the write loop decoded all of them. Past 4 s the leader counted as hung, and its successor did the same. Nothing limited their number or bytes.

**Fix.**

- The leader merges each change into its rules. It never decodes a freeze, except for the reason in one refusal.
- A new leader loads the rules before its first write, and each record counts as progress. So a cluster that already holds too many starts slowly, and does start.
- Guards, freezes and marks have [quotas](../../policy-quotas.md) for each token and for the cluster.
- A request that matches over 2,000 rules is evaluated in the background. One that matches over 10,000 locks their common prefix, instead of four ranges for each.

**Cost.** A request that adds a record sums the records under its token's prefixes on the loop. Ordinary writes pay three range checks. Programs above a quota get `too_large`.

**Tests.** `TestChangeOfOnePolicyReadsNoOther`, `TestOwnerCannotExceedItsQuotaOfFreezes`, `TestLeaderReportsProgressWhileItLoadsTheRules`, `TestFollowWritesAndLoadMatchingAgreeWithLoad`,
`TestQuotasHoldForEachTokenAndForTheCluster`, `TestEveryRecordTableHasAQuota` and `TestNoRequestAtItsLimitStopsASmallLeader`.

**Wrong guess.** I planned 16 MiB of guards for a token. A tester's ordinary set-up already had 20 MB, so it is 32 MiB.
