# A Redis pipeline removed a permanent block

**Found by** an independent tester (a model).

**How it showed.** One pipeline held `SADD blocklist IP` and `SET blocklist/IP x EX 1`. Both succeeded, and the permanent block expired. One by one, the
`SET` is refused. Freezes and guards also answered differently, and `DEL set` after `SET set/member` answered 0.

**Cause.** The node merged a pipeline into one transaction with the last write of each key, so the leader never saw the states in between.

**Fix.** The transaction now holds every command's writes, and `StepOpCounts` says where each command ends. Where a guard, a freeze or a rule set applies,
the leader checks each step on the state after the earlier ones. After a refusal the node halves the pipeline, as it did before. The test for members
of a set now uses the planned state, and the leader confirms it both ways.

**Rejected.**
- A new commit at each repeated key. `SADD` and `EXPIRE` of 1,000 members would take 1,000 round trips, and clients repeat a pipeline that times out.
  It is also inexact: `--max-add-percent` accepts any first transaction, but not the same keys one by one.
- Checking the steps at the node. Its guards may be old, so each pipeline would need a linearizable read first.

**Cost.** A pipeline under a rule is checked twice. A watch now sees each write of a pipeline. The forwarded request has a new extension. While the leader is
of the previous release, each pipeline is sent twice, and the node checks the steps on its own state.

**Faults of the fix,** which another tester (a model) found:
- Steps called the rules themselves, and missed the schema check when that moved. Invalid values were acknowledged and reached watchers. Steps and transactions now share `checkRules`.
- Under a percentage guard each step scanned the prefix again, past 200,000 temporary blocks, and held its lock for over 10 s. Steps now share a lower bound of each count
  (`TestStepsShareTheScansOfAPercentageGuard`).
  At first every expiring put lowered those bounds, so a small rule set was still scanned at each step (`TestTemporaryBlocksDoNotMakeStepsScanAgain`).
- Each `EXPIRE` of one large value put it again, outside the memory budget, and 40 short pipelines ended a replica. A pipeline is now divided once it repeats 64 KiB
  (`TestPipelineDoesNotRepeatALargeValueInOneCommit`).
- Beside an older leader, a pipeline that repeated a key was halved down to single commands: 1,600 commits instead of 4.

**Tests.** `TestRandomPipelinesEqualTheirCommandsInOrder` (11 of 40 seeds failed before), `TestPipelinedTTLDoesNotRemoveAPermanentKeyOfARuleSet`,
`TestPipelineChecksTheSchemaOfAnOverwrittenValue` and `TestPipelineSharesCommitsAndIsCheckedBesideAnOlderLeader`.
