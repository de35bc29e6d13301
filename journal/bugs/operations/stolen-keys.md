# Two powers of a stolen key

**Found by** a model that read the manual, which listed both. Each needs a changed program and a stolen key. Both are fixed, with the limits below.

## A removed voter's signatures stayed valid

**How it showed.** A replica with a valid certificate gossiped a block of a higher history, which a removed voter's key had signed. A voter that had applied the removal took it as the newest block.

**Cause.** A block's signature holds a public key and the authority's endorsement of it, but no name or issue time. A revocation holds only a name and a time. So no node could tell that a key was revoked.

**Fix.** The leader logs the key, name and issue time of each voter's certificate that it meets, and marks the keys that a revocation covers. A node refuses a marked key for any block beyond the state in which it read the mark. Four rules keep that from stopping an honest fleet:

- Only marked keys are refused. A node that is far behind accepts the keys of later voters and renewals, which it does not know.
- A node that still needs the blocks from before the mark does not have the mark yet.
- A leader never marks its own key. One that revokes itself signs for about two more seconds, and its successor sets the mark.
- A node asks the voters for each block that it refuses. If more trusted voters have exactly that block than another one, it accepts the key for that term. This covers a restore that revives a removed voter, and an older leader that loads a revoked key. Without it, the site in `TestSiteFollowsARemovedVoterThatARestoreHasRevived` had not followed after 90 s.

An independent tester (a model) then found a site that reached only replicas, and stayed in the lost history even after the leadership had moved: the revived voter had attested the first checkpoint. Such a site now accepts the key for the terms of a new history that another leader has ended. It followed 80 s after the transfer. Until it has that history, it is as exposed as a node with an empty disk. `TestNodeWithoutVotersAcceptsTheEndedTermsOfANewHistory` shows it.

Review found three ways around the first draft, each of which has a test. An earlier block could attest a later checkpoint. A committed block with a replaced signature has the same hash, so the voters would have confirmed it. And the revoked voter, whose session lasts up to 2 s longer, could confirm its own block.

| Rejected without building it | Reason |
|---|---|
| The name in the endorsement | Nodes of the third release would refuse those blocks, and old endorsements would stay valid. |
| Only the keys of current voters | A node that is behind could not join the live log of a new voter, and one missing record would stop every site. |
| Each node derives the marks from the revocations | It would refuse the committed blocks of a leader that has just revoked itself. |

A restore plan carries the keys that only the later states name, or it would forget one that came into use after the backup.

**What remains.** Nothing says whose a key is if its last use preceded this release. A node without the mark cannot know of it. A damaged store accepts an earlier checkpoint. The manual therefore still advises to replace the authority.

**Tests.** `TestRemovedVotersSignaturesAreRefused`, `TestLeaderMarksEveryRevokedKeyButItsOwn`, `TestOnlyALaterBlockAttestsACheckpoint`, `TestRestoreKeepsRevokingAKeyThatTheBackupLacks`, and those of `node/revocation`. A fleet of five voters and three sites also rolled from 9de40e7 under writes, and kept one voter and one site of that release. Its leader revoked itself and was removed, and two voters were renewed and revoked. No node refused a block, and a site that had missed all of it caught up.

**Cost.** One record for each certificate of a voter. After such a restore, a site may ignore the peers that sent the refused block for up to a minute, and needs a path to one other voter or a new leader. If an older leader signs with a revoked key in the same history, a site without that path may wait for the next checkpoint.

## A replica can make others understate their staleness

[Signed proofs](../consensus/unsigned-confirmations.md) have since fixed this. These were the earlier attempts. A confirmation was a peer's claim about an age. Two small fixes were built and dropped. Each ran against the overlay simulator's tests, and against a replica that claims an age of zero once a second for an hour, either for one block or for the next old block each time.

| Prototype | False bounds under 3 s, of 3,600: one block | Old blocks, one a second | Honest fleets |
|---|---|---|---|
| None | 3,600 | 3,600 | All tests pass |
| Only a voter's confirmation counts, and a node probes the voters once its own is 700 ms old | 0 | 0 | A replica that reaches half of the fleet but no voter is current, yet its reported staleness grows without end: 5.4 to 5.6 s after 5 s in `TestHalfConnectedReplicaSurvivesLossOfParents`. After a restart it could never become ready. |
| A confirmation is at most 1 s newer than the arrival of the node's head | 4 | 3,600 | All tests pass |

The first turns an ordinary partition into refused reads. Accepting replicas again when no voter answers would restore the bug for exactly the nodes that are cut off. The second would make the test pass and fix nothing: at the rated load, the blocks of one minute last for a lie of 50 minutes.

**Why nothing small exists.** Take a node that has just started and reaches only replicas. An honest neighbor with the live log and one that replays yesterday's log at its original pace send the same signed bytes. The node must trust the first, so it needs something that a replay lacks:

- A wall clock, to compare with the signed time in a block. An honest site with a fast clock would then refuse reads, and one with a slow clock would be deceived. Comparing only the progress of that time needs a trusted start, which a restart loses.
- A voter's signature over something that the node chose recently. Merging all nodes' nonces into a hash tree on the way to a voter would do that. It is a new protocol with a signature check for each confirmation, and a second trip up the tree in every bound. Each bound of the fleet would depend on it, and a node would have to accept unsigned claims while any peer runs an older release.

A later review found one smaller form, and did not build it. Only a voter's reply would count, and a node that reaches none would send its nonce along [the path of its confirmations](../gossip/lag-reports-lost-without-voters.md)
for a voter to sign. Every node would then probe the voters, so their load would grow with the fleet. A liar could attract that path and drop the nonces, which makes current nodes refuse reads.
So a fix is possible, but only as a new protocol.
