# One number crashed a majority of the voters

Found by an independent tester (a model).

A put of `{"weight": 1e9999999}` under a schema with a numeric bound ended the leader. The forwarding node retried at each new leader, so three of five voters crashed.

**Cause.** The schema library parses every number as an exact fraction and ignores the failure for an exponent over a million. `uniqueItems`, the
check of a rule set, the commands' own check and numbers in a schema took the same path.

**Fix.** Package `policy/schema` reads each value and each schema once before the library does, and refuses a number whose length or exponent is over 1,000.
As a second defence, a panic in an evaluation fails only its request with `internal`, and is logged with its stack. That is safe because an evaluation changes no shared state.
A fault in mapped memory is passed on to the store.

Decoding numbers as `float64` was the alternative. It would have changed which 64-bit integers a schema accepts.

**Tests.** `TestExtremeValuesGetShortErrors`, `TestExtremeSchemasAreRefused`, `TestPanicFailsOnlyItsRequest`, `FuzzCheckValue`, and `TestMutatedBodiesFailCleanly`, a seeded run of 2,000 altered requests.
`TestRandomCommandsFailCleanly` and `TestRandomRequestsFailCleanly` do the same for the Redis and etcd protocols. They found nothing.

**Cost.** One more pass over each value under a schema. A value with such a number is refused even where the schema does not look at it.
