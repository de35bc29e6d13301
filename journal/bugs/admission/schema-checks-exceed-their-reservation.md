# Concurrent checks under one schema killed a replica

**Found by** an independent tester (a model).

**How it showed.** 128 clients with a read-only token sent small checks of a rule set. Its schema of 14 KB had 200 patterns with `{1,1000}`. A replica of 512 MiB was killed.

**Cause.** A check reserved 80 times the text, 1.1 MB, and compiled its own validator of over 20 MB. The leader's evaluations reserved nothing for it, and shared a fixed 512 MiB for decoded values whatever the limit.

**Fix.** The size of the validator is estimated before it is compiled, by parsing the patterns. A check reserves it in the node's budget, and an evaluation in the leader's share. Running checks share at most that share.

**Rejected.** Reserving the worst case of 64 MB would refuse every check at a small node. Reserving during the compilation would make the checks wait for each other while each holds a part.

**Cost.** One more pass over the schema for each check of a rule set. In the tester's case the replica peaked at 196 MiB, and answered 136 of 310 checks with `overloaded`.

**Tests.** `TestSchemaCheckReservesItsCompiledPatterns`, `TestEstimateCoversACompiledSchema`.
