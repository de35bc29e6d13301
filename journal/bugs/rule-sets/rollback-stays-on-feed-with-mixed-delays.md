# After a long outage, `--to previous` can stay on a restored feed (open)

**Found by** a developer (a model), by reading. It is what remains of [two](restored-keys-get-largest-delay-of-rollback.md) [bugs](rollback-keeps-bad-feed-after-upgrade-outage.md). It was not run on real processes.

**How it shows.** A rollback restores entries from before and after an outage. One from before passes its `expires_at`, but lives on for its delay. An apply of the same file deletes it,
and is a version of its own, so `--to previous` returns to the same feed. By the code, so is an apply by the third release's command at any time, if the outage exceeded 5 s.

**Cause.** A rollback records its delays, but not which key has which.

**Failed attempt.** Assuming the largest delay took live keys for expired, and let a write pass a guard. A fix needs a delay for each key, which is a new stored format. There was no time to test one.

**Test.** `TestApplyThatDropsARestoredKeyPastItsNamedDeadlineIsARepeat` is expected to fail.
