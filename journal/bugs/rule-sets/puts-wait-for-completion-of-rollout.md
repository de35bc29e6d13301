# Puts waited for the completion of a large rollout (partly open)

**Found by** a developer (a model).

**How it showed.** While a rollout of 900,000 keys became a version, a put under its prefix took 2 to 3.4 s.

**Cause.** Any write under the prefix outdated the completion, and the next evaluation ran under the lock.

**Fix.** The completion reads only the keys that the rollout stages. A write of any other key, including one that an earlier write has withdrawn, now passes the lock, and the leader amends the record of the version.
In the same runs the slowest put took 0.1 s.

**Still open.** A write of a staged key makes a staged operation obsolete, so the completion is evaluated again, and writes of further staged keys wait for that. See [the rollback's case](puts-of-restored-keys-time-out.md).
The first rollout of a prefix, one that overlaps another rule set, and one that repeats the previous input and is then edited are also evaluated again.

**Cost.** A lookup for each key that is written during a completion.

**Test.** `TestPutsOfUnstagedKeysDoNotWaitForACompletion`, `TestAmendedCompletionMatchesItsSerialOrder`. `TestPutsOfStagedKeysDoNotWaitForACompletion` is expected to fail.
