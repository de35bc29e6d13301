# A value that failed its schema exhausted a node's memory

Found by an independent tester (a model).

A 16 MiB array of wrong elements took over 3 GiB, at the leader or, through the check of a rule set, at any node and with a read-only token.

**Cause.** The library kept an error for each of 8 million elements, and all were formatted. The decoded value was not counted either.

**Fix.** A checked value may have a million elements, nested 256 deep. The [wrapper of each subschema](bug-schema-check-stall.md) keeps 16 failures and replaces the others by one shared marker.
Failures inside a subschema that succeeds no longer count, so the message still names the element that is wrong. The check of a rule set reserves 80 bytes for each byte of its largest value and of the schema.

Validating under `not`, where the library builds empty errors, still allocates one for each element, and loses the location.

**Tests.** `TestEstimateCoversMemoryOfCheck`, `TestExtremeValuesGetShortErrors`. The node's peak in the original case was 95 MiB afterwards.

**Cost.** The new limits. A message lists five failures on one line.
