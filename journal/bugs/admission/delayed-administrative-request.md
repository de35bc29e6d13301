# A resumed node executed an old administrative request

**Found by** an independent tester (a model).

**How it showed.** The host of a client's first endpoint froze just after `token create` or `freeze remove` had arrived. The command failed over and succeeded. The operator then revoked the token, or froze
the prefix again. When the node resumed, it executed the request in its socket buffer: the revoked secret could write, and the freeze was gone.

**Cause.** Administrative changes had no request ID. Each describes a target state, which makes a repetition harmless only if no other change lies in between.

**Fix.** The client sends a request ID with every administrative change, and the leader records it as for any write. Passing the ID on was not enough:

- A node derives the operations from its state, so attempts differ. The request now carries a digest of what the client sent.
- A conflict with another update is a false condition, after which the node plans again. The leader does not record that one.
- A change with nothing to do must be recorded too, or its delayed attempt would still apply later.
- A member change is no transaction. The leader looks the ID up before it, and records it afterwards. For a transfer the asked node records it, if it can.
- The digest covers a secret that the node generates, or a retry would return a new secret with the first result.

**Rejected.** A table of completed requests would work under an older leader, but needs a second expiry mechanism, and an index for each request that changes nothing.

**Tests.** `TestDelayedAttemptDoesNotUndoALaterChange` failed without the fix. Also `TestAdministrativeRequestIDBelongsToOneChange` and `TestConflictDoesNotUseUpAnAdministrativeRequestID`.

**Cost.** One more commit for a member change, and for a request that changes nothing. A forwarded write has a new extension.

**Delays beyond the life of an ID.** An attempt that arrived after an hour still created a revoked token again: `TestDelayedChangeNeverUndoesARevocation` failed so. Each attempt now has a deadline.

| Source of the deadline | Why not |
|---|---|
| The client's wall clock | A slow clock refuses every change, and a fast one protects nothing. |
| The asked node, on receipt | The delay is in its socket buffer, before that. |
| The asked node's last block | A node with a stalled disk could no longer remove a voter. |
| **The leader's elapsed clock, fetched before each attempt** | Chosen. It is the clock that ends the IDs. It costs a round trip for each administrative change. |

A deadline lasts 2 minutes, and an ID 12, so any attempt that starts within the promised 10 minutes meets either its ID or its deadline.

**What remains.** An ordinary write has no deadline, because the round trip would double its latency. Nor has a request of a program that sends none.
