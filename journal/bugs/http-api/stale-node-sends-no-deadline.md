# A node with an old state gave a write no deadline

Found by an independent tester (a model), in a review of [the fix for delayed puts](delayed-put-applies-again.md).

**How it showed.** Followers were stalled for 4 s behind a paused proxy. Their puts waited there for 130 s, and 9 of 15 then committed over later values.

**Cause.** A node adds a deadline to a write that has none. It could issue one only from a block within 3 s of its wall clock, and otherwise sent none.

**Fix.** It then asks the leader, as it does for `GET /v1/deadline`. That alone would have refused the first writes after a long outage: a new leader issues deadlines from its last applied block, and its first block then adds the outage to the elapsed time.
So the one repetition that followed a restore now follows any deadline that has passed. Such a refusal applies nothing.

**Cost.** One more round trip to the leader for each Redis, etcd or plain HTTP write at a node that is over 3 s behind, or whose wall clock is that far off.

**Test.** `TestWriteAtANodeWithAnOldStateHasADeadline`.
