# `--to previous` kept a bad feed that was renewed after an upgrade

**Found by** an independent tester (a model).

**How it showed.** The third release applied a good and then a bad feed with `--ttl`. After the upgrade and one renewal, `rollback --to previous` restored the bad feed.

**Cause.** A renewal was recognized by a digest that the versions of the third release lack.

**Failed attempt.** A [comparison of consecutive versions](rollback-previous-keeps-reapplied-bad-file.md) at the rollback needed no digest, but caused worse bugs and was removed.

**Fix.** If the preceding `apply` has no digest, the renewal compares each entry with the stored one. The values must be equal, and the lifetimes, counted from each version's time, must agree within 1%.

That left two cases: a renewal that the third release itself committed, and a first one whose earlier entries had already expired.

**Second fix.** Each publication now stores that its leader knew about repeats. For a version without that flag, and the renewal that follows one, the rollback compares the two states. It avoids the three bugs of the failed attempt:

- Each state is derived from the one read before it, so the time is linear in the undo records. Two publications by this release's command are never compared.
- A version's count of puts shows how many of its items expiry has deleted. A comparison in which any is missing is never "equal".
- Lifetimes must agree within 1%, or deadlines within the 5 s by which the third release moved an `expires_at`.

Nothing records the value of an expired entry, so a renewal after a lapse and a change of those values leave the same data. If both readings give the same keys and values, the rollback proceeds.
Otherwise it exits with code 3 and names both indexes.

**Cost.** With 18 renewals of 300,000 keys by the third release, a dry run takes 8.4 s, against 2.5 s for the same index. Beside a writer under the prefix the rollback took 12.7 s, and held that writer for 6 s twice, so two of its writes got
`overloaded`. Other prefixes take no lock. That ends once the versions of the third release are no longer reached.

**Third fix.** Another tester (a model) showed that the first `apply` of an unchanged file with an `expires_at` still counted as a version: it corrects that deadline, and was compared only if it had a `ttl`. Now any is.

**Fourth fix.** A tester (a model) showed the same with the third release's command at upgraded voters, since it is the command that moves the deadline. A publication without an intent now stores that,
and is compared too. The leader cannot tell that command from a program that sends `rule_set`. So for those as well, a version that only moves deadlines within the tolerance is a repeat, and one that differs only in expired entries can give exit code 3.
That was [narrowed later](rollback-misjudges-http-publications.md).

**Check.** Each of 200 random histories ran once across an upgrade of real processes, and once on this release alone. Two rollbacks gave the same keys in both. Before the fix, 37 of 60 differed.

**Tests.** `TestPreviousSkipsRenewalsOfAVersionWithoutADigest` and `TestPreviousSkipsEveryRenewalAroundAnUpgrade`.
