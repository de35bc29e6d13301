# A replica could make other nodes understate their staleness

**Found by** a model that read the manual, which listed it. It needs a changed program and a stolen replica key. [Earlier attempts](../operations/stolen-keys.md) failed.

**How it showed.** A mock replica claimed that an old block was the newest, with an age of zero. Its peers reported themselves fresh, accepted `max_staleness` reads, and passed the claim on.

**Cause.** The age in a reply was the peer's word alone.

**Fix.** A voter signs each confirmation together with a reading of its hardware clock, and replicas forward that proof in the replies that they already send. A node
bounds the offset of that clock with a signed answer to its own nonce; see [the design](../../../docs/design/gossip.md#proofs). Nonces are needed only for the offset, about once a minute, and not by a node that probes that voter.
So the second trip to a voter, which ruled out the earlier sketches, is not in each bound, and a liar that drops nonces only delays a refresh.

- Every voter signs, not only the leader, so an election needs no new offset.
- A node takes the earlier of the claimed and the proven time. So a voter's clock that runs too fast cannot make a bound lower than an honest peer's claim.
- Voters of the third release sign nothing. A node accepts bare claims while its own state names such a voter, which no peer can fake. The protocol version is now 4 for that.

**Measured** in the overlay simulator, with 1,000 replicas under the reference load for 8 s, at 5% loss, one seed. The table and the 200 seeds precede the use of a voter's own replies for the offset.

| Scenario | Largest bound before | After |
|---|---|---|
| `reference` | 931 ms | 985 ms |
| `loss-20` | 1,073 ms | 1,144 ms |
| `region-loses-voters` | 1,710 ms | 1,795 ms |
| `all-entries-die` | 2,020 ms | 1,762 ms |
| `leader-dies` | 2,127 ms | 2,184 ms |
| `third-restarts` | 1,434 ms | 1,515 ms |

An idle fleet of 1,000 stayed within 1,194 ms for 100 s. For a distant, lossy site whose link was full, the median peak of 200 seeds rose from 3.47 s to 3.62 s, and the 95th percentile fell from 5.01 s to 4.92 s.

**Cost.**

- A reply grows by about 190 bytes, which is 0.5% of a site's inbound traffic at the rated load. A node verifies each proof that is new to it; the simulator does not charge that CPU time.
- A voter answered 0.2 challenges a second in an idle fleet of 300, and 2.4 in one of 1,000, which is 1% of the probes that it answers. Each direct peer forwards at most 40 a second. The first version, which did not use a voter's own replies, needed 3.7 and 13.
- A node that starts beside cut-off sites gets no bound from them. With `serve-stale-on-start` their word still makes it ready, and it reports an estimate.
- If the voters are upgraded before the sites, against the documented order, an upgraded site that reaches neither a voter nor an upgraded site with proofs reports itself stale.

**What remains.** A node whose state precedes the voters' upgrade still accepts bare claims. So does a node with an empty disk, if the liar has kept such a state and serves it. That node receives the same bytes as a new site
in a fleet whose voters still run the third release, which must become ready. A cluster that this release founded has no such state. `TestNodeWithAStateOfAnEarlierReleaseRefusesAnInventedConfirmation` shows it.

**Existing tests.** Any change to the packets changes which ones the simulator drops.

- `TestLeafTakesTheLogFromTwoFeedersAndSurvivesTheirLoss` assumed that a replica leaves its mesh within 6 s, which takes 5 to 7 s. It failed with 4 of 8 seeds before this change. It now waits up to 2 s more for that, and runs three seeds with the same limits.
- `TestDistantSiteStaysFreshAfterItsLinkWasFull` is unchanged. Its check of the recovery failed with the first version and passes with the final one, which is chance: 2 of 48 seeds failed both before the change and with the first version.
- `TestCutOffPeerDoesNotMakeARestartedSiteReady` expected a restarted site to take a bound from a cut-off site, which is this bug. It keeps those checks beside a voter without a leader, and expects an estimate beside a site.

**Real processes,** on four cores. `idle`, `kill-all`, `kill-leader`, `backup-restore`, `island-restart` and `bare-majority-of-peers` passed, as did an independent checker's rolling upgrade from 9de40e7. In a second one, no ready node reported more than 943 ms.
The scenario `rolling-upgrade`, which needs more cores, upgraded the sites and then timed out waiting for a replica to become a leaf. Three scenarios also failed in an earlier attempt that ran two at once beside a simulation.

**Tests.** `TestReplicaCannotInventAConfirmation`, `TestReplayedProofsGiveAStartedNodeNoBound` and the others in that file, `TestFalseAgeDeceivesNoNodeOfAnIsland`, `TestSiteAmongReplicasOfAnEarlierReleaseStaysFresh`,
`TestRegionWithoutVotersFollowsTheirRestarts`, `TestOnlyATrustedVoterSignsAProof` and `TestProofsAreRequiredUnlessTheStateNamesAnEarlierVoter`. No liar was run as a real process.
