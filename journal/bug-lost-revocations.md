# A restore, a vouch or a downgrade can revive revoked credentials

[The design of restores](restore-revocations.md) and the changelog's steps for going back recorded these limits. Three causes were bugs, and are fixed: a vouch [did not wait](bug-vouch-forks-history.md) for the writes that reachable sites held,
[dropped voters](bug-restore-keeps-dropped-voters-trusted.md) stayed trusted, and [keeping a rotated token](bug-restore-revokes-rotated-token.md) was possible
only with its previous secret and no grace limit. The rest is open:

| Case | Why |
|---|---|
| Every state that the restore or the vouch can reach is from before the revocation | The result equals one in which nothing was revoked. Revoking everything is the only safe choice then, and a plan without a later state does that. |
| A site that holds the revocation returns afterwards | Its state is not signed, so on its word one compromised site could revoke everybody. The leader could accept the signed block of the revocation from it, but a site keeps its log for only minutes; that was not built. Refusing the credential at that site alone would leave it valid at the leader. |
| Going back to the first release | That release's `restore` cannot read a later state, and cannot be changed. |

After a vouch, a node with such a state [saves it](bug-vouch-forks-history.md) and raises an alarm. That file can serve as `--later-state`.
A tester (a model) found that the plan then dropped it for any state of the new history, whose index is higher. The plan now merges the revocations of the newest
state of each history; see the case "lost state" of `TestPlanChoosesTokens`.

`TestVouchKeepsARevocationThatOnlyAStoppedReplicaHolds` shows the second case, and is expected to fail.
