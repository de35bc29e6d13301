# After an election, a restored key differed from its file

**Found by** an independent tester (a model).

**How it showed.** After a leader change and a rollback to v2, `diff` listed v2's restored keys as changed. Its `apply` was a version of its own, so the next `--to previous` kept v2.

**Cause.** A rollback adds the clock steps since a key's put to its deadline, so that the key cannot expire early. Nothing recorded that, and the deadline no longer equalled the `expires_at` in the file.

**Fix.** The rollback records the delays that it added, including those of an earlier rollback that it restores. The planner, the check for a repeat and the guards take a deadline with such a delay for the named one.

**The same mistake in the guards.** They compared a new `ttl` with the stored deadline without its steps. After a long step, an `apply` could cut every lifetime to a second and count as no deletion. They now compare with the delayed expiry.

**Rejected.** Restoring a named deadline without its steps would expire the key early after a start with wrong clocks. A tolerance of all steps would hide a real change of a deadline.

**Cost.** One system record for each prefix, with its last 200 such rollbacks, and `restored_delays` in the API. The previous release ignores both. A guarded write that replaces an expiring key decodes that record and the steps.

**Tests.** `TestRestoredKeyEqualsItsFileAfterClockSteps` and `TestGuardMeasuresAShorterLifetimeAcrossAClockStep`. The tester's script passes.
