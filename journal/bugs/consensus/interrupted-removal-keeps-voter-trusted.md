# An interrupted member removal left the voter trusted

An independent tester (a model) found it. After Ctrl-C or a leader crash during `member remove`, peers accepted the removed voter for good, and a repetition said that there was no such member.

**Cause.** The revocation was a second commit, on the request's context.

**Fix.** The leader already keeps a record of the voters equal to Raft's list. The transaction that changes that record now revokes each name that leaves it, so any leader completes the removal. The command returns once that has committed, and a repetition succeeds. The transaction takes an index, because `verify` compares revocations at an index.

A voter that is replaced under its own name had the same two steps in the command. The request now carries the revocation. The leader checks the change, revokes, and then replaces, even if the client has gone. If the leader fails in between, the old key is refused, and repeating the command completes the change.

**The first attempt caused a bug.** The command revoked first, after judging the majority from the fleet's status. A tester failed another voter's disk 1.5 s earlier, which status did not show yet. The leader then refused the change, but the needed voter was already revoked, and writes stopped for good.

**Tests.** `TestNextLeaderRevokesRemovedVoter`, `TestInterruptedRemovalRevokesAndCanBeRepeated`, `TestReplacementUnderTheSameNameKeepsTheMajority`.

**Cost.** A member change returns up to 250 ms later. The audit attributes the revocation to `(cluster)`, after the administrator's request. A replacement under the same name is refused until the asked node and the leader are upgraded.
