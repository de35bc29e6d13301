# A value that failed its schema exhausted a node's memory

Found by an independent tester (a model).

A 16 MiB array of wrong elements took over 3 GiB, at the leader or, through the check of a rule set, at any node and with a read-only token.

**Cause.** The library kept an error for each of 8 million elements, and all were formatted. The decoded value was not counted either.

**Fix.** A checked value may have a million elements, nested 256 deep. The [wrapper of each subschema](schema-check-stall.md) keeps 16 failures and replaces the others by one shared marker.
Failures inside a subschema that succeeds no longer count, so the message still names the element that is wrong. The check of a rule set reserves 80 bytes for each byte of its largest value and of the schema.

A second tester (a model) then ran a leader of 3 GiB out of memory with valid values: four checks at once, each of 985,000 nested objects. I had counted that memory only for the check of a rule set.
The leader now starts an evaluation only while the same estimates of all running ones fit into 512 MiB, so large checks take turns (`TestSchemaChecksOfLargeValuesTakeTurns`).

Validating under `not`, where the library builds empty errors, still allocates one for each element, and loses the location.

**Tests.** `TestEstimateCoversMemoryOfCheck`, `TestExtremeValuesGetShortErrors`. The node's peak in the original case was 95 MiB afterwards.

**Cost.** The new limits. Values over about 3 MB are checked one at a time. A message lists five failures on one line.
