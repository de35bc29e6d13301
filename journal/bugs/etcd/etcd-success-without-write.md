# An etcd transaction reported a put that was never committed

Found by an independent tester (a model), in the fix that [stopped locking conditions](../admission/conditions-lock-read-only-keys.md). No release had it.

A comparison over 5,000 keys flipped between false and true while a replica forwarded transactions. 66 of 718 answers with `succeeded: true` were nowhere in the log.

**Cause.** That fix made a false condition final at the index that the evaluation had read. A request with an ID is logged, and got the later index of its record instead.
I had accepted that as an imprecise error message, on the wrong belief that etcd requests have no ID. Every forwarded write gets one, and etcd builds its response by evaluating the request again at that index.

**Fix.** The shortcut is gone: the conditions always have their outcome at the index of the result. So that a false one still ends under constant writes, the job keeps the key that made it false and checks that first.
The etcd adapter also returns an error if its own evaluation takes another branch than the leader did.

**Tests.** `TestConditionsHaveTheirOutcomeAtTheIndexOfTheResult`, `TestResponseNeverDescribesAnotherBranchThanTheCommittedOne`.

**Cost.** A large `key_count` that is false has no such key. On a read-only prefix that keeps changing, it gets `overloaded` instead of `condition_failed`.
