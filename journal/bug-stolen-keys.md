# Two powers of a stolen key

**Found by** a model that read the manual, which listed both. Each needs a changed program and a stolen key. The first is fixed.

## A removed voter's signatures stayed valid

**How it showed.** A replica with a valid certificate gossiped a block of a higher history, which a removed voter's key had signed. A voter that had applied the removal took it as the newest block.

**Cause.** A block's signature holds a public key and the authority's endorsement of it, but no name or issue time. A revocation holds only a name and a time. So no node could tell that a key was revoked.

**Fix.** The leader logs the key, name and issue time of each voter's certificate that it meets, and marks the keys that a revocation covers. A node refuses a marked key for any block beyond the state in which it read the mark. Four rules keep that from stopping an honest fleet:

- Only marked keys are refused. A node that is far behind accepts the keys of later voters and renewals, which it does not know.
- A node that still needs the blocks from before the mark does not have the mark yet.
- A leader never marks its own key. One that revokes itself signs for about two more seconds, and its successor sets the mark.
- A node asks the voters for each block that it refuses. If more trusted voters have exactly that block than another one, it accepts the key for that term. This covers a restore that revives a removed voter, and an older leader that loads a revoked key. Without it, the site in `TestSiteFollowsARemovedVoterThatARestoreHasRevived` had not followed after 90 s.

Review found three ways around the first draft, each of which has a test. An earlier block could attest a later checkpoint. A committed block with a replaced signature has the same hash, so the voters would have confirmed it. And the revoked voter, whose session lasts up to 2 s longer, could confirm its own block.

| Rejected without building it | Reason |
|---|---|
| The name in the endorsement | Nodes of the third release would refuse those blocks, and old endorsements would stay valid. |
| Only the keys of current voters | A node that is behind could not join the live log of a new voter, and one missing record would stop every site. |
| Each node derives the marks from the revocations | It would refuse the committed blocks of a leader that has just revoked itself. |

A restore plan carries the keys that only the later states name, or it would forget one that came into use after the backup.

**What remains.** Nothing says whose a key is if its last use preceded this release. A node without the mark cannot know of it. A damaged store accepts an earlier checkpoint. The manual therefore still advises to replace the authority.

**Tests.** `TestRemovedVotersSignaturesAreRefused`, `TestLeaderMarksEveryRevokedKeyButItsOwn`, `TestOnlyALaterBlockAttestsACheckpoint`, `TestRestoreKeepsRevokingAKeyThatTheBackupLacks`, and those of `node/revocation`. A fleet of five voters and three sites also rolled from 9de40e7 under writes, and kept one voter and one site of that release. Its leader revoked itself and was removed, and two voters were renewed and revoked. No node refused a block, and a site that had missed all of it caught up.

**Cost.** One record for each certificate of a voter. After such a restore, a site may ignore the peers that sent the refused block for up to a minute, and needs a path to one other voter.

## A replica can make others understate their staleness

A confirmation is a peer's claim about an age. Proof needs a signature of the leader over something that the asking node chose recently. Merging all nodes' nonces into a hash tree on the way to the leader would do that,
but it is a new gossip protocol, and a node would have to accept unsigned claims while any peer runs an older release. The signed time in a block is no substitute: the bound would then depend on wall clocks, and an honest
site with a fast clock would refuse reads. `TestReplicaCannotInventAConfirmation` shows it.
