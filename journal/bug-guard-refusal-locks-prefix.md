# A percentage guard's refusal locks a large prefix (open)

**Found by** a developer (a model), in review of [the cache of counted keys](bug-percentage-guard-scans-temporary-keys.md).

**How it showed.** In the sequencer's test, every small write that a percentage refuses becomes a job. It was not run on real processes.

**Cause.** A refusal needs the exact count, and the cache proves only a lower bound. A small job scans under its lock, so the other writes to the prefix wait for each refusal.

**Fix.** None was attempted. It needs a count that every write maintains, or an evaluation without the lock for a write that is likely to be refused.

**Test.** `TestPercentageGuardRefusesWithoutALock`, which is expected to fail.
