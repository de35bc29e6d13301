# Bugs

Each entry says who found the bug, how it showed, its cause, its fix and its test. The causes of [open bugs](open/README.md) are listed apart.

## Consensus and voters

- [catch-up-misses-added-voter](consensus/catch-up-misses-added-voter.md): Catch-up did not ask a voter that was added during the node's absence
- [certificate-beyond-head-panics](consensus/certificate-beyond-head-panics.md): A peer's poll crashed a node with a damaged manifest and log
- [copied-voters-form-second-cluster](consensus/copied-voters-form-second-cluster.md): Copies of the voters' disks formed a second cluster
- [damaged-moves-file-stops-voter](consensus/damaged-moves-file-stops-voter.md): A damaged `voter-moves.json` stopped the voter at every start
- [deployment-refused-after-move](consensus/deployment-refused-after-move.md): `site add` and `member replace` refused the deployment after the voters had moved
- [dns-outage-makes-voters-unreachable](consensus/dns-outage-makes-voters-unreachable.md): While DNS failed, the fleet's checks reported healthy voters as unreachable
- [empty-learner-is-promoted](consensus/empty-learner-is-promoted.md): A learner without data was promoted when another voter rejoined
- [first-leader-retires-its-only-follower](consensus/first-leader-retires-its-only-follower.md): After a restore, the first leader could retire the only voter that acknowledged its log
- [foreign-block-stops-healthy-nodes](consensus/foreign-block-stops-healthy-nodes.md): One site of a second cluster made healthy sites and voters stop
- [founder-that-stops-before-election-is-listed](consensus/founder-that-stops-before-election-is-listed.md): A founder that crashes just before the first election stays listed (open)
- [hung-sequencer-keeps-leading](consensus/hung-sequencer-keeps-leading.md): A leader whose sequencer had hung kept leading, unreported
- [interrupted-removal-keeps-voter-trusted](consensus/interrupted-removal-keeps-voter-trusted.md): An interrupted member removal left the voter trusted
- [lagging-store-leads](consensus/lagging-store-leads.md): A voter whose store lagged led, and writes stopped
- [late-founder-is-listed](consensus/late-founder-is-listed.md): A founder that started late was listed before it could vote
- [leader-behind-sites](consensus/leader-behind-sites.md): A leader that was behind the sites acknowledged writes, and then lost them
- [leader-gossip-port-blocked](consensus/leader-gossip-port-blocked.md): One blocked port at the leader made every site stale
- [leaderless-member-list-hides-learners](consensus/leaderless-member-list-hides-learners.md): Without a leader, the member list shows learners as voters
- [leadership-returns-to-stalling-voter](consensus/leadership-returns-to-stalling-voter.md): The leadership kept returning to a voter that stalls
- [lost-member-add-stays-trusted](consensus/lost-member-add-stays-trusted.md): A voter stays trusted after its addition is lost
- [member-body-ignores-request-id](consensus/member-body-ignores-request-id.md): `POST /v1/members` accepted and ignored `request_id` in its body
- [member-change-beside-second-release](consensus/member-change-beside-second-release.md): Member changes were unsafe beside voters of the second release
- [member-change-counts-voters-that-cannot-acknowledge](consensus/member-change-counts-voters-that-cannot-acknowledge.md): Member changes and status counted voters that could not acknowledge
- [moved-voter-never-votes](consensus/moved-voter-never-votes.md): A moved voter stayed a learner, or never voted again
- [old-image-becomes-second-leader](consensus/old-image-becomes-second-leader.md): An old machine image became a second leader
- [planned-transfer-discards-staging](consensus/planned-transfer-discards-staging.md): A planned change of leader sent a large transaction again
- [poll-trusts-claimed-name](consensus/poll-trusts-claimed-name.md): A poll trusted the name that its responder claimed
- [raft-directory-sync-panics](consensus/raft-directory-sync-panics.md): One failed sync of the Raft directory crashed a voter
- [raft-log-open-error-counts-as-damage](consensus/raft-log-open-error-counts-as-damage.md): A lack of file descriptors at a start counted as damage to the Raft log
- [readded-voter-refused-by-outdated-node](consensus/readded-voter-refused-by-outdated-node.md): A node that missed the return of a removed voter refused it for good
- [readded-voter-stays-revoked](consensus/readded-voter-stays-revoked.md): A voter that was added again stayed revoked if the leader's clock was ahead
- [readmission-outlives-membership](consensus/readmission-outlives-membership.md): A removed voter was accepted after a restore or a vouch had lost its return
- [relayed-changes-fail-at-old-leader](consensus/relayed-changes-fail-at-old-leader.md): During an upgrade, token changes failed at a site that reached the old leader through an upgraded voter
- [replaced-voter-rejoins-with-revoked-key](consensus/replaced-voter-rejoins-with-revoked-key.md): A replaced voter rejoined with its revoked key
- [restart-during-dns-outage-loses-voters](consensus/restart-during-dns-outage-loses-voters.md): A node that restarted while DNS failed refused every write
- [shared-disk-stall-causes-elections](consensus/shared-disk-stall-causes-elections.md): A stall of every voter's disk caused elections
- [slow-disks-split-every-vote](consensus/slow-disks-split-every-vote.md): While every disk was slow, each election split its votes
- [slow-link-blocks-writes-after-restart](consensus/slow-link-blocks-writes-after-restart.md): With a round trip over 1 s, a restarted cluster never committed
- [slow-link-prevents-election](consensus/slow-link-prevents-election.md): With a round trip over 600 ms, no leader ever committed
- [stalled-learner-inherits-retired-vote](consensus/stalled-learner-inherits-retired-vote.md): A stalled learner kept a retired ID that raised the size of a majority
- [starved-leader-stays](consensus/starved-leader-stays.md): A leader that was short of CPU kept leading
- [twice-removed-voter-forgets-address](consensus/twice-removed-voter-forgets-address.md): An old image of a voter that was removed twice kept leading
- [two-rejoins-shrink-quorum](consensus/two-rejoins-shrink-quorum.md): Two rejoins at once could shrink five voters to three
- [unsigned-confirmations](consensus/unsigned-confirmations.md): A replica could make other nodes understate their staleness
- [voter-takes-name-of-retired-site](consensus/voter-takes-name-of-retired-site.md): A voter could be replaced by one that can never join
- [contradicted-site-serves-without-leader](consensus/contradicted-site-serves-without-leader.md): A contradicted site answered reads for as long as no leader did
- [first-sites-decide-for-rolled-back-leader](consensus/first-sites-decide-for-rolled-back-leader.md): The first sites to return decided for a rolled-back leader
- [previous-host-excludes-moved-voter](consensus/previous-host-excludes-moved-voter.md): The previous host of a moved voter excluded it
- [upgrade-stops-moved-only-voter](consensus/upgrade-stops-moved-only-voter.md): The upgrade stopped an only voter that had once moved
- [contradicted-site-feeds-its-followers](consensus/contradicted-site-feeds-its-followers.md): A contradicted site passed its diverged state to followers
- [restart-lets-contradicted-site-serve](consensus/restart-lets-contradicted-site-serve.md): A contradicted site served its old values after a restart
- [diverged-site-stops-cluster-at-restart](consensus/diverged-site-stops-cluster-at-restart.md): A diverged site stopped the cluster at the next outage of the voters
- [overruled-site-stops-restarted-voters](consensus/overruled-site-stops-restarted-voters.md): A diverged site stopped restarted voters that heard it first
- [previous-host-keeps-restarted-voter-out](consensus/previous-host-keeps-restarted-voter-out.md): A moved voter's previous host kept it out after a restart
- [copy-of-only-voter-keeps-its-address](consensus/copy-of-only-voter-keeps-its-address.md): A copy of the only voter that kept its address formed a second cluster
- [only-voter-that-hangs-needs-restart](consensus/only-voter-that-hangs-needs-restart.md): A single voter whose write path hung needed a restart by hand
- [diverged-site-answers-linearizable-read](consensus/diverged-site-answers-linearizable-read.md): A diverged site answered linearizable reads from its lost log
- [watch-resumes-from-diverged-site](consensus/watch-resumes-from-diverged-site.md): A watch that left a diverged site resumed after an index of the lost log
- [watch-resumes-after-index-of-lost-log](consensus/watch-resumes-after-index-of-lost-log.md): A watch resumed after an index of a lost log
- [second-watch-of-client-resumes-in-forked-log](consensus/second-watch-of-client-resumes-in-forked-log.md): A client's second watch resumed in a forked log

## Restores and vouches

- [alarm-advises-deleting-retained-writes](restores/alarm-advises-deleting-retained-writes.md): An alarm's advice would have destroyed retained lost writes
- [busy-sites-hide-awaited-site](restores/busy-sites-hide-awaited-site.md): Other busy sites ended a vouched leader's wait for the one with newer writes
- [condition-on-lost-index](restores/condition-on-lost-index.md): A condition on a lost index passed after a restore
- [corrupt-catalog-hides-read-error-from-vouch](restores/corrupt-catalog-hides-read-error-from-vouch.md): Other damage hid a read error from a vouched voter
- [delayed-response-undoes-vouch](restores/delayed-response-undoes-vouch.md): A delayed Raft response undid a vouch
- [earlier-vouch-disturbs-restore](restores/earlier-vouch-disturbs-restore.md): An earlier vouch kept restored voters from forming a cluster
- [fork-beyond-the-log](restores/fork-beyond-the-log.md): Without a common block, a node could not tell whether it held lost writes
- [leader-accepts-rollback-to-lost-index](restores/leader-accepts-rollback-to-lost-index.md): The leader did not check a rollback's target against the lost indexes
- [lost-revocations](restores/lost-revocations.md): A restore, a vouch or a downgrade revived revoked credentials
- [lost-state-revives-revoked-secret](restores/lost-state-revives-revoked-secret.md): Naming a lost state in a restore plan revived a revoked secret
- [max-staleness-blocks-backup](restores/max-staleness-blocks-backup.md): A site's `max-staleness` blocked the emergency backup
- [older-snapshot-hides-retained-store](restores/older-snapshot-hides-retained-store.md): Voters did not return to their files after an older snapshot
- [recreated-log-counts-unstarted-member](restores/recreated-log-counts-unstarted-member.md): A recreated Raft log counts a member that never ran, after a leader of an earlier release
- [recreated-log-ignores-vouched-learner](restores/recreated-log-ignores-vouched-learner.md): A vouch for a member without a Raft ID did not count
- [restore-beside-unreachable-majority](restores/restore-beside-unreachable-majority.md): A restore took silence for a stopped cluster
- [restore-forgets-removed-voter-address](restores/restore-forgets-removed-voter-address.md): After a restore, an old image of a removed voter became a second leader
- [restore-keeps-dropped-voters-trusted](restores/restore-keeps-dropped-voters-trusted.md): Voters that a restore left out stayed trusted
- [restore-misses-leader-of-later-voters](restores/restore-misses-leader-of-later-voters.md): `restore` asked nothing beside a leader whose voters had joined after the backup
- [restore-plan-ignores-lost-endpoint](restores/restore-plan-ignores-lost-endpoint.md): `restore plan` ignored a named site of a lost history
- [restore-repeats-history](restores/restore-repeats-history.md): A restore could repeat a history, or start below one
- [restore-replaces-running-witness](restores/restore-replaces-running-witness.md): `restore` into another directory replaced a running voter's witness
- [restore-revokes-rotated-token](restores/restore-revokes-rotated-token.md): A restore revoked a token that had only been rotated
- [restore-skips-unresolved-voters](restores/restore-skips-unresolved-voters.md): While DNS failed, `restore` did not notice that the old cluster had a leader
- [restored-voter-founds-empty-cluster](restores/restored-voter-founds-empty-cluster.md): A restored voter with an unreadable store founded an empty cluster
- [returning-log-deadlocks-vouch](restores/returning-log-deadlocks-vouch.md): A log that returned during a vouch blocked every election
- [rotated-secret-outlives-grace-after-restore](restores/rotated-secret-outlives-grace-after-restore.md): A rotated secret outlived its grace period at a site after a restore
- [shorter-log-confirms-lost-writes](restores/shorter-log-confirms-lost-writes.md): A node far ahead of the cluster's log served lost writes as current
- [snapshot-deletes-unread-lost-writes](restores/snapshot-deletes-unread-lost-writes.md): A snapshot deleted lost writes that a read error had hidden
- [two-seeds-do-not-converge](restores/two-seeds-do-not-converge.md): Two simulator seeds did not converge after a vouch
- [unreadable-fork-is-deleted](restores/unreadable-fork-is-deleted.md): A snapshot deleted a diverged state whose chunks were unreadable
- [unreadable-site-stays-behind-restore](restores/unreadable-site-stays-behind-restore.md): A site with a full disk and unreadable files stayed behind after a restore
- [voter-that-missed-vouch-is-listed](restores/voter-that-missed-vouch-is-listed.md): A voter that missed a vouch was listed before it could vote
- [vouch-abandons-download](restores/vouch-abandons-download.md): A vouch gave up on a site that held the writes
- [vouch-beside-returning-voters](restores/vouch-beside-returning-voters.md): A vouch never finished after a lost voter had returned
- [vouch-blocks-apply](restores/vouch-blocks-apply.md): After a vouch, `apply` and `diff` of a rule set failed with `history_mismatch`
- [vouch-delays-expiry](restores/vouch-delays-expiry.md): The outage before a vouch did not count toward a ttl
- [vouch-depends-on-its-leader](restores/vouch-depends-on-its-leader.md): A vouch depended on its leader until another node had the state
- [vouch-discards-raft-log-after-read-error](restores/vouch-discards-raft-log-after-read-error.md): A read error at the start after a vouch discarded the Raft log
- [vouch-dropped-after-missed-history](restores/vouch-dropped-after-missed-history.md): A voter that had missed a history dropped its vouch
- [vouch-for-learner](restores/vouch-for-learner.md): A vouch for a rejoining learner elected no leader
- [vouch-forks-history](restores/vouch-forks-history.md): A vouch forked the log within one history
- [vouch-gives-up-when-snapshot-does-not-fit](restores/vouch-gives-up-when-snapshot-does-not-fit.md): A vouched leader gave up on a snapshot that did not fit on its disk
- [vouch-ignores-late-learner](restores/vouch-ignores-late-learner.md): While a vouch waited for a copy, a learner that was vouched for later did not count
- [vouch-keeps-stalled-download](restores/vouch-keeps-stalled-download.md): A vouched leader with a stalled download ignored a site's newer log
- [vouch-loops-behind-compacted-log](restores/vouch-loops-behind-compacted-log.md): A vouch never ended if the surviving Raft log was compacted beyond every store
- [vouch-loses-kept-index](restores/vouch-loses-kept-index.md): A vouch kept a write, but counted its index as lost
- [vouch-loses-writes-of-busy-downloading-site](restores/vouch-loses-writes-of-busy-downloading-site.md): A vouch lost the writes that a downloading site without spare CPU held
- [vouch-loses-writes-of-damaged-site](restores/vouch-loses-writes-of-damaged-site.md): A vouch lost the writes that a site with a damaged checkpoint or log held
- [vouch-loses-writes-of-downloading-old-site](restores/vouch-loses-writes-of-downloading-old-site.md): A vouch lost the writes that a downloading site of an earlier release held
- [vouch-misses-only-newer-site](restores/vouch-misses-only-newer-site.md): A vouched leader gave up before it had polled the only newer site
- [vouch-misses-site-without-log](restores/vouch-misses-site-without-log.md): A vouch lost the writes of a site without a log
- [vouch-reuses-index](restores/vouch-reuses-index.md): After a vouch, one index named two writes
- [vouch-revives-aborted-rollout](restores/vouch-revives-aborted-rollout.md): A vouch put an aborted rollout back on the canary
- [vouch-starts-empty-history-from-provisional-store](restores/vouch-starts-empty-history-from-provisional-store.md): A vouch started an empty history from a provisional store
- [vouch-waits-with-states-of-earlier-history](restores/vouch-waits-with-states-of-earlier-history.md): A vouch waits if only states of an earlier history survive
- [vouch-with-outdated-members](restores/vouch-with-outdated-members.md): A vouch with an outdated member list
- [vouch-without-raft-log](restores/vouch-without-raft-log.md): Vouched voters elected no leader if none had a Raft log
- [vouched-empty-voters-wait-for-lost-source](restores/vouched-empty-voters-wait-for-lost-source.md): Vouched voters without data ignored a site with an older state
- [vouched-majority-elects-no-leader](restores/vouched-majority-elects-no-leader.md): A vouched majority elected no leader beside a voter of an earlier release
- [wait-counts-other-history](restores/wait-counts-other-history.md): `wait` confirmed an index that a restore had lost
- [founded-cluster-reuses-indexes](restores/founded-cluster-reuses-indexes.md): A cluster that was founded again was mistaken for the old one
- [restore-widens-scope-that-voters-have-narrowed](restores/restore-widens-scope-that-voters-have-narrowed.md): A restore gave a site of followers back a prefix that the voters knew was taken from it
- [restore-counts-added-learner-as-voter](restores/restore-counts-added-learner-as-voter.md): A restore counted a learner that had never run toward the majority
- [restore-revives-secret-that-backup-has-replaced](restores/restore-revives-secret-that-backup-has-replaced.md): A restore of lost writes revived a replaced secret
- [voter-with-newer-plan-blocks-restored-majority](restores/voter-with-newer-plan-blocks-restored-majority.md): One voter with a later plan blocked a restore
- [vouch-loses-narrowed-scope](restores/vouch-loses-narrowed-scope.md): A vouch lost the narrowing of a site's scope
- [lease-that-loses-one-key-keeps-renewing](restores/lease-that-loses-one-key-keeps-renewing.md): After a restore, a session that kept one lock did not notice the loss of another
- [vouch-loses-revocation-that-follower-holds](restores/vouch-loses-revocation-that-follower-holds.md): A vouch lost a revocation that only a follower held
- [follower-serves-state-that-restore-lost](restores/follower-serves-state-that-restore-lost.md): A follower whose token a restore had lost kept serving the lost state
- [vouch-takes-no-writes-from-followers](restores/vouch-takes-no-writes-from-followers.md): A vouch took no writes from followers
- [vouch-drops-writes-of-running-offer](restores/vouch-drops-writes-of-running-offer.md): A vouch dropped the writes that a follower was still sending
- [follower-behind-refused-follower-serves-lost-state](restores/follower-behind-refused-follower-serves-lost-state.md): A follower behind a refused follower kept serving a lost state
- [vouch-waits-for-stopped-voter](restores/vouch-waits-for-stopped-voter.md): A vouch waited for good for a voter that had been stopped
- [vouch-repeats-only-first-narrowing](restores/vouch-repeats-only-first-narrowing.md): A vouch repeated only the first lost narrowing
- [restore-revokes-rejoining-voter](restores/restore-revokes-rejoining-voter.md): A restore revoked a voter that had just rejoined
- [site-label-ends-repetition-of-lost-narrowing](restores/site-label-ends-repetition-of-lost-narrowing.md): A label ended the repetition of a lost narrowing
- [lost-narrowing-overrides-later-site-add](restores/lost-narrowing-overrides-later-site-add.md): A lost narrowing overrode the prefixes of a later `site add`
- [repeated-scope-grants-prefix](restores/repeated-scope-grants-prefix.md): A repeated narrowing granted a prefix
- [reload-ends-vouch-wait-for-follower](restores/reload-ends-vouch-wait-for-follower.md): A reload of a site ended a vouch's wait for a follower's blocks
- [vouch-loses-writes-that-follower-holds](restores/vouch-loses-writes-that-follower-holds.md): A vouch lost the writes of a follower whose token or older log its upstream lacked
- [vouch-loses-change-to-other-prefixes](restores/vouch-loses-change-to-other-prefixes.md): A vouch lost a change of a site to wholly other prefixes
- [vouch-beside-forked-sites-never-finishes](restores/vouch-beside-forked-sites-never-finishes.md): The vouch of a voter that had forked from its sites did not finish
- [vouch-waits-for-site-of-earlier-history](restores/vouch-waits-for-site-of-earlier-history.md): A vouch waited if only sites had a state, of an earlier history
- [vouch-empties-site-whose-mistake-was-corrected](restores/vouch-empties-site-whose-mistake-was-corrected.md): A vouch emptied a site whose mistake was corrected
- [short-pause-of-follower-ends-vouch-wait](restores/short-pause-of-follower-ends-vouch-wait.md): A short pause of a follower ended a vouch's wait
- [vouch-of-empty-only-voter-ignores-its-follower](restores/vouch-of-empty-only-voter-ignores-its-follower.md): The vouch of an empty only voter ignored its follower
- [renewal-passes-node-that-has-lost-lock](restores/renewal-passes-node-that-has-lost-lock.md): A renewal passed a node that had a lost lock
- [forked-voter-renews-lease-with-lost-lock](restores/forked-voter-renews-lease-with-lost-lock.md): A forked voter renewed a lease whose lock it had lost
- [node-renews-lease-whose-key-it-has-lost](restores/node-renews-lease-whose-key-it-has-lost.md): A node renewed a lease although it had held a lost key of it

## The archive

- [archive-history-omits-unset-of-large-prefix](archive/archive-history-omits-unset-of-large-prefix.md): `history --archive` omitted the deletion of a staged key under a large prefix
- [archive-of-cluster-founded-again](archive/archive-of-cluster-founded-again.md): The archiver took a cluster that was founded again for a stale one
- [archive-restore-at-time-stops-at-clock-excursion](archive/archive-restore-at-time-stops-at-clock-excursion.md): A restore to a time stopped at a step of the clocks
- [archiver-behind-load-balancer-never-stores-checkpoint](archive/archiver-behind-load-balancer-never-stores-checkpoint.md): An archiver behind a load balancer stored no checkpoint
- [archiver-falls-behind-slow-location](archive/archiver-falls-behind-slow-location.md): The archiver fell behind without bound if an upload outlasted the segment interval
- [archiver-refuses-valid-setup](archive/archiver-refuses-valid-setup.md): The archiver exited at a foreign file, and at valid forms of `credential_process`
- [checkpoint-upload-never-ends](archive/checkpoint-upload-never-ends.md): One stalled upload, or a slow link, left the archive without a checkpoint
- [damage-shows-only-at-a-query](archive/damage-shows-only-at-a-query.md): Damage in the archive showed only at a query
- [older-objects-are-never-verified](archive/older-objects-are-never-verified.md): Damage to older objects raised no alert, and a large checkpoint was never verified whole
- [archive-begins-again-without-volume](archive/archive-begins-again-without-volume.md): An archiver that started without its volume began a new archive
- [earlier-failure-skips-first-checkpoint](archive/earlier-failure-skips-first-checkpoint.md): An earlier failure made the archiver skip the first checkpoint after a restore
- [failing-archiver-pins-log-of-voter](archive/failing-archiver-pins-log-of-voter.md): A failing archiver made a voter keep its log
- [first-states-after-restore-are-lost](archive/first-states-after-restore-are-lost.md): The first states after a restore were not restorable, and no alert fired
- [history-holds-values](archive/history-holds-values.md): `history --archive --values` held every value in memory
- [history-omits-withdrawal-of-staged-key](archive/history-omits-withdrawal-of-staged-key.md): `history --archive` omitted an abort, and a range deletion of a staged key
- [restarted-archiver-records-false-gap](archive/restarted-archiver-records-false-gap.md): A restarted archiver recorded a false gap
- [restore-at-exact-time-includes-change](archive/restore-at-exact-time-includes-change.md): A restore at the time that `history --json` printed included the change
- [restore-at-time-gives-state-of-vouch](archive/restore-at-time-gives-state-of-vouch.md): After a vouch, a restore to an earlier time gave the state of the vouch
- [restore-from-unordered-listing](archive/restore-from-unordered-listing.md): A restore took an old state for the newest on a server that lists out of order
- [vouch-with-rollout-records-false-archive-gap](archive/vouch-with-rollout-records-false-archive-gap.md): A vouch during a rollout recorded a false gap
- [writes-below-unmounted-volume](archive/writes-below-unmounted-volume.md): The archiver wrote below an unmounted volume
- [repeated-time-before-checkpoint](archive/repeated-time-before-checkpoint.md): A restore to a repeated time included the bad change if a checkpoint followed the step
- [history-omits-sites-of-staged-removal](archive/history-omits-sites-of-staged-removal.md): The archive's history omitted the sites of a large removal of overrides
- [history-omits-sites-of-fleetwide-override-removal](archive/history-omits-sites-of-fleetwide-override-removal.md): The archive's history omitted the sites if over 1,000 overrides ended at once
- [refuses-volume-below-unmounted-ancestor](archive/refuses-volume-below-unmounted-ancestor.md): The archiver refused a mounted volume below an unmounted one
- [scrub-stops-at-io-error](archive/scrub-stops-at-io-error.md): One unreadable object stopped the verification of the others
- [misses-loss-of-oldest-checkpoint](archive/misses-loss-of-oldest-checkpoint.md): The archiver missed the loss of its oldest checkpoint

## The write path and admission

- [batches-take-staging-reserve](admission/batches-take-staging-reserve.md): Batches on a versioned prefix took the reserved rate of a rule set
- [burst-simulation-exceeds-promise](admission/burst-simulation-exceeds-promise.md): The burst simulations passed 3 s on some seeds
- [condition-limit](admission/condition-limit.md): Transactions within the limit of conditions were too large
- [conditions-lock-read-only-keys](admission/conditions-lock-read-only-keys.md): Conditions blocked writes to a prefix that their token could only read
- [deferred-writes-pay-floor-twice](admission/deferred-writes-pay-floor-twice.md): Writes that waited for a lock paid the floor twice
- [delayed-administrative-request](admission/delayed-administrative-request.md): A resumed node executed an old administrative request
- [expiry-bypasses-admission](admission/expiry-bypasses-admission.md): The expiry of many keys made a site stale
- [expiry-late-under-write-limits](admission/expiry-late-under-write-limits.md): Keys expired ever later while writes were limited
- [finished-rollout-is-too-large-for-its-leader](admission/finished-rollout-is-too-large-for-its-leader.md): A leader finished a rollout that it could not complete
- [flood-breaks-freshness](admission/flood-breaks-freshness.md): A flood of writes left a connected site more than 3 s behind
- [flood-delays-pausing-site](admission/flood-delays-pausing-site.md): A flood delayed a site that kept pausing and had a narrow link
- [flood-starves-batches-of-another-token](admission/flood-starves-batches-of-another-token.md): One token's flood made another token's batches time out
- [floor-outruns-lag-reports](admission/floor-outruns-lag-reports.md): A long transaction of incompressible versioned values delayed a site with a narrow link
- [floor-refused-on-versioned-prefix](admission/floor-refused-on-versioned-prefix.md): The floor was refused on a versioned prefix
- [forwarding-nodes-overload-leader](admission/forwarding-nodes-overload-leader.md): Many forwarding nodes could overload a leader that refused their writes
- [guard-refusal-locks-prefix](admission/guard-refusal-locks-prefix.md): A percentage guard's repeated refusals locked a large prefix
- [incompressible-batch-delays-narrow-site](admission/incompressible-batch-delays-narrow-site.md): One incompressible batch left a narrow site over 3 s behind
- [incompressible-flood-abandons-site](admission/incompressible-flood-abandons-site.md): Under a flood of incompressible values, the leader gave up on a site and sped up
- [lagging-site-cuts-staging-reserve](admission/lagging-site-cuts-staging-reserve.md): A lagging site took the reserved rate from large transactions
- [large-apply-kills-each-leader](admission/large-apply-kills-each-leader.md): A large apply through a larger replica killed each leader in turn
- [large-apply-refuses-forwarded-writes](admission/large-apply-refuses-forwarded-writes.md): A large apply made the leader refuse other forwarded writes
- [large-apply-under-pressure-times-out-batches](admission/large-apply-under-pressure-times-out-batches.md): During the largest apply, another token's batches timed out
- [late-retry-applies-write-twice](admission/late-retry-applies-write-twice.md): The Go client retried after its request ID had expired
- [leader-accepts-deletion-and-refuses-its-rollback](admission/leader-accepts-deletion-and-refuses-its-rollback.md): A leader refused the rollback of a deletion that it had accepted
- [long-keys-kill-each-leader](admission/long-keys-kill-each-leader.md): An apply or a rollback of long keys killed each leader
- [nested-apply-refused-although-rollback-fits](admission/nested-apply-refused-although-rollback-fits.md): A change was refused although its rollback would have fitted
- [one-token-fills-the-loop](admission/one-token-fills-the-loop.md): One token's expensive small writes made all other writes time out
- [one-token-takes-every-encoding-slot](admission/one-token-takes-every-encoding-slot.md): One token's resumed etcd watches of large revisions delayed another token's
- [overload-scenario-timeout](admission/overload-scenario-timeout.md): The overload scenario's timeout was raised after it failed
- [pacing-reads-running-evaluation](admission/pacing-reads-running-evaluation.md): The leader's pacing read an evaluation that was still running
- [queued-jobs-starve-expiry](admission/queued-jobs-starve-expiry.md): No key of a prefix expired while small writes to it kept becoming jobs
- [range-deletes-refuse-other-writes](admission/range-deletes-refuse-other-writes.md): Staged range deletes made the leader refuse other tokens' puts
- [rated-load-in-batches-refused](admission/rated-load-in-batches-refused.md): The rated load was refused when it came in large transactions
- [read-ahead-holds-large-values](admission/read-ahead-holds-large-values.md): An evaluation read up to 128 MiB of values ahead, outside its reservation
- [recreated-token-inherits-debt](admission/recreated-token-inherits-debt.md): A token that was created again could not write
- [refused-job-keeps-staging](admission/refused-job-keeps-staging.md): A large transaction that was refused for memory could crash the leader
- [restarted-staging-locks-prefix](admission/restarted-staging-locks-prefix.md): One put made a large publication stage everything again under its lock
- [schema-checks-exceed-their-reservation](admission/schema-checks-exceed-their-reservation.md): Concurrent checks under one schema killed a replica
- [short-transaction-delays-site](admission/short-transaction-delays-site.md): A short incompressible transaction beside the rated load delayed a narrow site
- [single-batch-within-floor-is-refused](admission/single-batch-within-floor-is-refused.md): A single batch within the floor was refused while one site lagged
- [slow-disk-throttles-fleet](admission/slow-disk-throttles-fleet.md): One site's slow disk held the fleet at the guaranteed rate for good
- [small-schemas-exhaust-leader-memory](admission/small-schemas-exhaust-leader-memory.md): Small schemas exhausted each leader's memory
- [small-versioned-deletes-bypass-admission](admission/small-versioned-deletes-bypass-admission.md): Small deletes of large versioned values made a site stale
- [starved-parent-delays-lag-reports](admission/starved-parent-delays-lag-reports.md): A starved replica made large transactions slow, and healthy sites were blamed
- [transaction-kills-smaller-voter](admission/transaction-kills-smaller-voter.md): The leader admitted transactions that a smaller voter could not hold
- [waiting-import-blocks-forwarded-writes](admission/waiting-import-blocks-forwarded-writes.md): A waiting import blocked forwarded writes from all nodes
- [steady-load-stays-refused](admission/steady-load-stays-refused.md): After one stall, a steady load within the guaranteed rate was refused for good
- [stale-site-starves-staging](admission/stale-site-starves-staging.md): A site that a steady load kept stale stopped every large transaction
- [shared-flood-makes-narrow-site-stale](admission/shared-flood-makes-narrow-site-stale.md): A flood that several tokens shared made a narrow site stale
- [staging-keeps-recovering-site-stale](admission/staging-keeps-recovering-site-stale.md): An apply kept a site stale after its link had recovered
- [large-deletion-restarts-and-kills-leader](admission/large-deletion-restarts-and-kills-leader.md): A large deletion beside a writer was staged five times, or killed the leader
- [schema-with-umlaut-pattern-refuses-small-writes](admission/schema-with-umlaut-pattern-refuses-small-writes.md): A pattern with an umlaut was estimated at 64 MB
- [accepted-deletion-under-schema-cannot-be-rolled-back](admission/accepted-deletion-under-schema-cannot-be-rolled-back.md): The leader accepted a deletion under a schema, and refused its rollback
- [override-apply-skips-memory-checks](admission/override-apply-skips-memory-checks.md): A large override killed voters
- [restarted-leader-forgets-stopped-small-voter](admission/restarted-leader-forgets-stopped-small-voter.md): Restarted voters forgot the memory limit of a stopped one
- [consecutive-imports-kill-smaller-voter](admission/consecutive-imports-kill-smaller-voter.md): Consecutive large transactions killed a smaller voter

## Gossip and transport

- [bulk-overshoot-delays-live-log](gossip/bulk-overshoot-delays-live-log.md): A download on a slow link sometimes delayed the live log by over 50 ms
- [collapsed-uplink-holds-probes](gossip/collapsed-uplink-holds-probes.md): An uplink that collapsed into a deep queue made its site stale once
- [collapsed-uplink-never-drains](gossip/collapsed-uplink-never-drains.md): A site's own retries kept its collapsed uplink full
- [correlated-loss-delays-site](gossip/correlated-loss-delays-site.md): Heavy loss in bursts can delay a site beside a large log
- [crash-restores-old-estimate](gossip/crash-restores-old-estimate.md): A crash after a catch-up brought back the old estimate of staleness
- [cut-off-peer-makes-restarted-site-ready](gossip/cut-off-peer-makes-restarted-site-ready.md): A cut-off peer made a restarted site ready
- [distant-site-gets-no-session](gossip/distant-site-gets-no-session.md): From a round trip of 1.5 s, a starting site got no session
- [estimate-of-replaced-state](gossip/estimate-of-replaced-state.md): A site that caught up from cut-off sites kept the estimate of its old state
- [failed-site-lookup-is-cached](gossip/failed-site-lookup-is-cached.md): A failed lookup of a site's name was cached for an hour
- [full-link-withdraws-lag-report](gossip/full-link-withdraws-lag-report.md): A site with a full link stopped reporting its lag
- [lag-reports-lost-without-voters](gossip/lag-reports-lost-without-voters.md): A flood left a site behind because its lag reports did not reach the leader
- [large-blocks-slow-pulls](gossip/large-blocks-slow-pulls.md): Blocks larger than the queue of a narrow link left that link half idle
- [long-round-trip-keeps-site-behind](gossip/long-round-trip-keeps-site-behind.md): A site with a round trip of a second fell 20 s behind
- [lost-pulls-delay-distant-site](gossip/lost-pulls-delay-distant-site.md): A flood delayed a distant site with a lossy, narrow link and a long queue
- [mtu-drop-delays-each-hop](gossip/mtu-drop-delays-each-hop.md): After a silent drop of the MTU, each hop of a write found it in turn
- [much-longer-route-delays-site](gossip/much-longer-route-delays-site.md): A route that becomes much longer can delay its site
- [narrow-uplink-makes-relay-stale](gossip/narrow-uplink-makes-relay-stale.md): A site with a narrow uplink fell behind for good
- [old-bound-replaces-newer-estimate](gossip/old-bound-replaces-newer-estimate.md): A restarted site can take the age of an isolated voter
- [overflow-raises-pace](gossip/overflow-raises-pace.md): Overflow could raise the pace of a site's pulls
- [read-error-forgets-peers](gossip/read-error-forgets-peers.md): A read error at the start made a node forget its peers
- [responses-overflow-short-queue](gossip/responses-overflow-short-queue.md): Pulls recovered too slowly on a narrow link with a short or long queue
- [site-bans-peers-after-rotation](gossip/site-bans-peers-after-rotation.md): A site that had missed a rotation of the authority ignored all its peers for 30 s
- [site-keeps-pulling-from-slow-peer](gossip/site-keeps-pulling-from-slow-peer.md): A site kept pulling from one slow peer
- [slow-recovery-after-full-link](gossip/slow-recovery-after-full-link.md): A distant site can briefly pass 3 s after its link was full
- [starved-leaf-pulls-too-little](gossip/starved-leaf-pulls-too-little.md): A leaf on a starved host fell more than 3 s behind
- [suspended-site-never-recovers](gossip/suspended-site-never-recovers.md): A site with packet loss or a longer route never recovered from a full link
- [tenth-hop-without-bound](gossip/tenth-hop-without-bound.md): A site ten hops from the voters got no bound on its staleness
- [uplink-collapse-makes-relay-stale](gossip/uplink-collapse-makes-relay-stale.md): A relay went stale when its uplink collapsed into a deep queue
- [write-flood-exceeds-small-memory-limit](gossip/write-flood-exceeds-small-memory-limit.md): A flood of small writes took a replica of 192 MiB past its memory limit

## Catch-up

- [catch-up-never-ends](catch-up/catch-up-never-ends.md): A catch-up never ended on a link with a quarter to spare
- [diverged-site-supplies-others](catch-up/diverged-site-supplies-others.md): An emptied site downloaded the lost side of a fork again
- [grown-state-never-replaces-old-one](catch-up/grown-state-never-replaces-old-one.md): A site stayed stale although the new state fitted on its disk
- [large-value-to-scoped-followers-exhausts-memory](catch-up/large-value-to-scoped-followers-exhausts-memory.md): One large value to scoped followers took their upstream past its memory limit
- [provisional-store-counted-as-durable](catch-up/provisional-store-counted-as-durable.md): A start deleted the writes that followed an unreadable manifest
- [provisional-store-overwrites-catalog](catch-up/provisional-store-overwrites-catalog.md): A provisional store overwrote the catalog of its kept files
- [rotation-excludes-catch-up-sources](catch-up/rotation-excludes-catch-up-sources.md): A site that caught up during a rotation of the authority refused reads for a minute
- [sites-delay-voters-at-the-only-source](catch-up/sites-delay-voters-at-the-only-source.md): After a vouch, lagging sites took the only source's bandwidth from the voters
- [snapshot-that-does-not-fit-is-not-reported](catch-up/snapshot-that-does-not-fit-is-not-reported.md): A site on which no snapshot fitted reported no disk problem
- [source-offers-damaged-block](catch-up/source-offers-damaged-block.md): One damaged block at its only source kept a site from catching up
- [third-slow-snapshot-download-restarts](catch-up/third-slow-snapshot-download-restarts.md): Beside two slow snapshot downloads, a third started again
- [starved-replica-serves-its-peers](catch-up/starved-replica-serves-its-peers.md): A starved replica served its peers instead of finishing its download
- [cpu-quota-slows-snapshot-sources](catch-up/cpu-quota-slows-snapshot-sources.md): Replicas with a CPU quota served snapshots slowly
- [site-with-final-authority-stalls](catch-up/site-with-final-authority-stalls.md): An empty site stalled in the last stage of a rotation

## Storage

- [catalog-link-error-blocks-repair](storage/catalog-link-error-blocks-repair.md): A catalog that could not be linked blocked a repair
- [chunk-repair-waits-without-source](storage/chunk-repair-waits-without-source.md): A damaged node waited 10 s for chunks that no peer had
- [damaged-staging-reported-as-divergence](storage/damaged-staging-reported-as-divergence.md): A damaged chunk was reported as a divergence
- [directory-sync-is-not-repeated](storage/directory-sync-is-not-repeated.md): A failed sync of a new directory was not repeated
- [disk-error-stops-starting-node](storage/disk-error-stops-starting-node.md): A read error or a full disk stopped a starting node
- [disk-faults-that-still-needed-a-restart](storage/disk-faults-that-still-needed-a-restart.md): Four disk faults still needed a restart
- [empty-keys-memory](storage/empty-keys-memory.md): Reads of many empty keys exhausted a replica's memory
- [failed-fsync-deletes-live-chunk](storage/failed-fsync-deletes-live-chunk.md): A failed fsync deleted a chunk of the current checkpoint
- [full-disk-deletes-unread-store](storage/full-disk-deletes-unread-store.md): A full disk deleted a store that a read error hid
- [large-transaction-kills-small-node](storage/large-transaction-kills-small-node.md): One legal transaction killed a small replica or follower at every start
- [lost-log-pages-need-restart](storage/lost-log-pages-need-restart.md): A failed fsync that lost its pages stopped a cluster until a restart
- [manifest-read-error-deletes-newest-checkpoint](storage/manifest-read-error-deletes-newest-checkpoint.md): One read error on the newest manifest deleted its checkpoint
- [old-log-segment-discards-later-ones](storage/old-log-segment-discards-later-ones.md): A missing log segment that a checkpoint covered discarded all later ones
- [past-reads-after-range-deletes](storage/past-reads-after-range-deletes.md): A past read walked every later range deletion of each key
- [past-reads-exhaust-mappings](storage/past-reads-exhaust-mappings.md): Reads at a past index used up the memory mappings
- [power-loss-leaves-no-certified-checkpoint](storage/power-loss-leaves-no-certified-checkpoint.md): A power loss could leave a store without a certified checkpoint, and a vouch then waited for it
- [puts-refused-during-import-that-fits](storage/puts-refused-during-import-that-fits.md): Puts were refused during an import that fitted on the disk
- [removed-directory-stops-applying](storage/removed-directory-stops-applying.md): A node applied nothing after its log's directory was removed
- [restart-forgets-failed-fsync](storage/restart-forgets-failed-fsync.md): A restart forgot a failed fsync, and a later power loss destroyed acknowledged writes
- [start-exits-after-other-disk-errors](storage/start-exits-after-other-disk-errors.md): Some transient disk errors still ended a start
- [stat-error-at-start-exits-with-file-exists](storage/stat-error-at-start-exits-with-file-exists.md): Two failed stat calls made a starting node exit with "file exists"
- [stat-error-at-start-stops-voter](storage/stat-error-at-start-stops-voter.md): One failed stat at a voter's start stopped it voting until a restart
- [transient-disk-error-needs-restart](storage/transient-disk-error-needs-restart.md): Four seconds of fsync errors stopped a cluster until a restart
- [transient-log-read-errors-delete-acknowledged-writes](storage/transient-log-read-errors-delete-acknowledged-writes.md): A log sector that was unreadable for seconds made the store delete the rest of its log
- [unguarded-read-of-truncated-chunk](storage/unguarded-read-of-truncated-chunk.md): A truncated chunk crashed a node during verify
- [unreadable-index-truncates-log](storage/unreadable-index-truncates-log.md): A read error on a segment index truncated a damaged log
- [unreadable-manifest-drops-log](storage/unreadable-manifest-drops-log.md): A transient error on a manifest, or in a migration, was taken for lasting damage
- [watchers-receive-unchecked-put](storage/watchers-receive-unchecked-put.md): Watchers received a put that a guard forbids
- [voters-log-fills-their-disks](storage/voters-log-fills-their-disks.md): Writes stopped for good when the voters' own log filled their disks
- [large-import-outgrows-the-reserve](storage/large-import-outgrows-the-reserve.md): After one large import the voters refused puts for good
- [reserve-ignores-blocks-of-root](storage/reserve-ignores-blocks-of-root.md): Voters refused every write with 440 MiB left, and status hid any refusal for disk space
- [import-that-fits-is-too-large](storage/import-that-fits-is-too-large.md): An import that fitted on the disk was refused as too large
- [verify-skips-older-files](storage/verify-skips-older-files.md): The default verify said `equal` beside a damaged file
- [verify-calls-damaged-node-silent](storage/verify-calls-damaged-node-silent.md): Verify called a damaged node silent
- [backup-does-not-name-damage](storage/backup-does-not-name-damage.md): A backup from a damaged node did not name the damage
- [panic-in-read-or-checkpoint-ends-node](storage/panic-in-read-or-checkpoint-ends-node.md): A panic in a read, a watch or a checkpoint ended the node
- [full-disk-discards-state-that-has-not-shrunk](storage/full-disk-discards-state-that-has-not-shrunk.md): A full disk makes a replica discard its state early
- [stalled-disk-hangs-status-and-metrics](storage/stalled-disk-hangs-status-and-metrics.md): A stalled disk hangs the status and the metrics
- [paused-checkpoint-fills-disk](storage/paused-checkpoint-fills-disk.md): A paused checkpoint delayed the removal of old ones on a nearly full disk

## Time and expiry

- [clock-steps-count-only-for-expiry](time/clock-steps-count-only-for-expiry.md): A rollback, `EXPIRE GT` and a vouch ignored clock steps
- [cluster-time-follows-forward-step-slowly](time/cluster-time-follows-forward-step-slowly.md): The cluster's time follows a forward step of the clocks slowly
- [cluster-time-lags-after-catch-up-and-outage](time/cluster-time-lags-after-catch-up-and-outage.md): The cluster's time can lag if the other voters stop while one catches up
- [crash-after-election-delays-expiry](time/crash-after-election-delays-expiry.md): A crash just after an election added the outage to every `ttl`
- [cut-off-slow-site-accepts-expired-token](time/cut-off-slow-site-accepts-expired-token.md): A cut-off site with a slow clock accepted an expired token
- [diff-judges-expiry-by-local-clock](time/diff-judges-expiry-by-local-clock.md): `diff` judged expiry by its own host's clock
- [first-leader-clock-sets-cluster-time](time/first-leader-clock-sets-cluster-time.md): The first leader's clock alone set a new cluster's time
- [full-clock-table](time/full-clock-table.md): After 32 voter starts, a current site reported up to a minute of staleness
- [import-moves-deadlines](time/import-moves-deadlines.md): `import` moved `expires_at` by its host's clock error and by its wait
- [keep-versions-expires-permanent-key](time/keep-versions-expires-permanent-key.md): `keep_versions` let a transaction put a `ttl` on a rule set's permanent key
- [leader-clock-drags-cluster-time](time/leader-clock-drags-cluster-time.md): One leader with a wrong clock moved the cluster's time without bound
- [new-token-is-expired-after-clock-step](time/new-token-is-expired-after-clock-step.md): After the clocks stepped forward, a new token was expired at once
- [old-blocks-set-cluster-time-back](time/old-blocks-set-cluster-time-back.md): A restart of all nodes could leave the cluster's time behind by the whole outage
- [site-clock-sets-token-lifetimes](time/site-clock-sets-token-lifetimes.md): The clock of the asked site set a token's lifetime for the whole cluster
- [slow-transaction-expires-early](time/slow-transaction-expires-early.md): A key of a slow transaction expired early while the clock slewed
- [view-samples-clocks](time/view-samples-clocks.md): `View()` locked, made system calls and allocated ten times a second
- [wall-clocks-expire-keys-early](time/wall-clocks-expire-keys-early.md): Wrong wall clocks expired keys early
- [zero-ttl-is-permanent](time/zero-ttl-is-permanent.md): `put --ttl 0s` stored a permanent key
- [one-boot-clock-ends-every-ttl](time/one-boot-clock-ends-every-ttl.md): One voter's boot clock ended every `ttl`
- [clean-stop-of-voters-extends-ttl](time/clean-stop-of-voters-extends-ttl.md): Stopping the voters in turn extended every ttl
- [expired-token-works-after-backward-step](time/expired-token-works-after-backward-step.md): An expired token worked again after the clocks stepped back

## Rule sets, rollbacks and guards

- [apply-deletes-just-added-key](rule-sets/apply-deletes-just-added-key.md): `apply` deleted a permanent key that was put just before its commit
- [binary-prefix-of-policy](rule-sets/binary-prefix-of-policy.md): A freeze of a prefix that is not UTF-8 froze other keys
- [complete-request-accepts-truncated-input](rule-sets/complete-request-accepts-truncated-input.md): An HTTP request with `complete` accepted a truncated input
- [complete-request-fails-during-upgrade](rule-sets/complete-request-fails-during-upgrade.md): During an upgrade, valid requests with `complete` got status 400
- [delete-beside-unchanged-replacement](rule-sets/delete-beside-unchanged-replacement.md): A delete beside an unchanged `replace_prefix` was skipped
- [diff-too-large](rule-sets/diff-too-large.md): `diff` failed with `too_large` where `apply` succeeded
- [empty-first-apply-leaves-no-mark](rule-sets/empty-first-apply-leaves-no-mark.md): An empty first `apply` did not create its rule set
- [expiry-restarts-whole-prefix-publication](rule-sets/expiry-restarts-whole-prefix-publication.md): One expiry restarted a publication that replaces every key, and delayed all temporary blocks
- [finished-rollout-never-becomes-version](rule-sets/finished-rollout-never-becomes-version.md): A large temporary value kept a finished rollout from becoming a version
- [first-nested-apply-deletes-added-key](rule-sets/first-nested-apply-deletes-added-key.md): The first nested `apply` deleted an added key without asking
- [first-nested-apply-keeps-feed-keys](rule-sets/first-nested-apply-keeps-feed-keys.md): The first nested `apply` kept the outer feed's keys
- [freeze-of-empty-prefix-blocks-rollback](rule-sets/freeze-of-empty-prefix-blocks-rollback.md): A freeze of an empty prefix refused an outer rollback
- [freezes-of-one-owner-stop-all-writes](rule-sets/freezes-of-one-owner-stop-all-writes.md): The freezes of one team stopped every write, even after a restart
- [guard-counts-across-rule-sets](rule-sets/guard-counts-across-rule-sets.md): A nested rule set diluted a guard, and an expiry passed a guard on another prefix
- [guard-misreads-ipv6-after-numeric-namespace](rule-sets/guard-misreads-ipv6-after-numeric-namespace.md): A guard misread an IPv6 address after a numeric namespace
- [guard-reveals-key-count](rule-sets/guard-reveals-key-count.md): A narrow token can estimate the number of keys under a wider guard
- [guard-set-drops-concurrent-rule](rule-sets/guard-set-drops-concurrent-rule.md): `guard set` dropped a rule that was set while it ran
- [if-unchanged-since-fails-beside-temporary-blocks](rule-sets/if-unchanged-since-fails-beside-temporary-blocks.md): Temporary blocks can make `apply --if-unchanged-since` fail; fixed by stored-rule-set-facts
- [if-unchanged-since-passes-after-mark-and-unmark](rule-sets/if-unchanged-since-passes-after-mark-and-unmark.md): `apply --if-unchanged-since` passed after a deletion under a temporary mark
- [if-unchanged-since-passes-after-unmark](rule-sets/if-unchanged-since-passes-after-unmark.md): A conditional apply misses a deleted expiring key after an unmark; fixed by stored-rule-set-facts
- [keep-permanent-looks-ahead](rule-sets/keep-permanent-looks-ahead.md): `keep_permanent` judged a put by later operations
- [large-rollout-cannot-finish-after-guard-change](rule-sets/large-rollout-cannot-finish-after-guard-change.md): A large rollout could not finish after its guard changed
- [many-marks-slow-every-write](rule-sets/many-marks-slow-every-write.md): Many version marks slowed every write
- [marked-prefix-forgets-added-keys](rule-sets/marked-prefix-forgets-added-keys.md): A prefix that was only marked forgot its older added keys
- [nested-marks-memory](rule-sets/nested-marks-memory.md): Nested version marks exhausted the leader's memory
- [nested-owner-aborts-outer-rollout](rule-sets/nested-owner-aborts-outer-rollout.md): A team's token aborted an outer rollout that it may not write
- [old-voter-ignores-guard-rules](rule-sets/old-voter-ignores-guard-rules.md): A voter of the second release ignored the newer guard rules
- [overlay-reports-what-sites-lack](rule-sets/overlay-reports-what-sites-lack.md): `--wait` confirmed a hidden override or rollout, and a rollout reported changes that it never shipped
- [override-apply-for-many-sites-slows-writes](rule-sets/override-apply-for-many-sites-slows-writes.md): Overrides for many single sites slowed the writes of their prefix
- [override-wait-passes-outside-site-prefixes](rule-sets/override-wait-passes-outside-site-prefixes.md): The wait of an override passed at a site that does not store its key
- [partial-rollback-splits-rule-set](rule-sets/partial-rollback-splits-rule-set.md): A rollback of part of a rule set split that part off
- [percentage-guard-scans-temporary-keys](rule-sets/percentage-guard-scans-temporary-keys.md): A percentage guard beside many temporary blocks allowed about 20 writes a second
- [previous-restores-renewed-bad-file](rule-sets/previous-restores-renewed-bad-file.md): `--to previous` restored a bad file that had been applied twice
- [previous-skips-a-version-during-a-finish](rule-sets/previous-skips-a-version-during-a-finish.md): `rollback --to previous --freeze` went back two versions just after a finish
- [pruning-condition-counts-expired-nested-key](rule-sets/pruning-condition-counts-expired-nested-key.md): A first pruning `apply` failed its condition for a key that was gone
- [pruning-rollback-does-not-ask](rule-sets/pruning-rollback-does-not-ask.md): `rollback --prune` emptied a rule set without asking
- [pruning-rollback-keeps-bad-nested-value](rule-sets/pruning-rollback-keeps-bad-nested-value.md): `rollback --prune` kept a bad expiring value in a nested rule set
- [publication-deletes-concurrent-blocks](rule-sets/publication-deletes-concurrent-blocks.md): `apply` and `rollback` deleted temporary blocks that arrived while they ran
- [puts-of-restored-keys-time-out](rule-sets/puts-of-restored-keys-time-out.md): Puts of keys that a large rollback restores can time out (open)
- [puts-wait-for-completion-of-rollout](rule-sets/puts-wait-for-completion-of-rollout.md): Puts waited for the completion of a large rollout (partly open)
- [repeated-guard-set-blocks-rollback](rule-sets/repeated-guard-set-blocks-rollback.md): Repeating `guard set` made the guard refuse a rollback
- [repeated-halving-passes-guard](rule-sets/repeated-halving-passes-guard.md): Repeated halving of a `ttl` emptied a guarded feed
- [repeated-rollback-goes-too-far](rule-sets/repeated-rollback-goes-too-far.md): A rollback that was repeated after an unknown outcome went back twice
- [replace-prefix-rewrites-equal-expiring-keys](rule-sets/replace-prefix-rewrites-equal-expiring-keys.md): `replace_prefix` rewrote equal expiring keys
- [restored-keys-get-largest-delay-of-rollback](rule-sets/restored-keys-get-largest-delay-of-rollback.md): Each restored key counted as expiring earlier by the rollback's largest delay
- [rollback-after-election-changes-owner](rule-sets/rollback-after-election-changes-owner.md): After an election, a rollback gave a feed's keys to another owner
- [rollback-after-election-keeps-bad-feed](rule-sets/rollback-after-election-keeps-bad-feed.md): After an election, a restored key differed from its file
- [rollback-beside-apply-deletes-keys](rule-sets/rollback-beside-apply-deletes-keys.md): A rollback beside a feed's apply left 1 of 20,000 keys
- [rollback-beside-unmark-deletes-nested-keys](rule-sets/rollback-beside-unmark-deletes-nested-keys.md): A rollback from the log deleted the keys of a nested rule set that was unmarked meanwhile
- [rollback-commits-empty-edit](rule-sets/rollback-commits-empty-edit.md): A rollback of an unmarked prefix can commit an empty edit
- [rollback-counts-value-that-expires-during-it](rule-sets/rollback-counts-value-that-expires-during-it.md): A large rollback counted a value that expired during it
- [rollback-guesses-owners](rule-sets/rollback-guesses-owners.md): A rollback over 200 applies gave a key the wrong owner
- [rollback-hides-emptied-rule-sets](rule-sets/rollback-hides-emptied-rule-sets.md): A rollback of an unmarked parent left its rule sets empty, and said nothing
- [rollback-ignores-tag-and-entries-of-finished-rollout](rule-sets/rollback-ignores-tag-and-entries-of-finished-rollout.md): A rollback just after a finish ignored the tag and the entries of that rollout
- [rollback-keeps-bad-feed-after-old-rollback](rule-sets/rollback-keeps-bad-feed-after-old-rollback.md): `--to previous` kept a bad feed after a rollback by the third release's command
- [rollback-keeps-bad-feed-after-upgrade-outage](rule-sets/rollback-keeps-bad-feed-after-upgrade-outage.md): `--to previous` kept a feed of the third release after a long clock step
- [rollback-livelocks-when-restored-keys-expire](rule-sets/rollback-livelocks-when-restored-keys-expire.md): A rollback never committed if many restored keys expired beside another writer
- [rollback-misjudges-http-publications](rule-sets/rollback-misjudges-http-publications.md): `--to previous` went back two versions, or refused, for publications over HTTP
- [rollback-misses-deletion-by-replace-prefix](rule-sets/rollback-misses-deletion-by-replace-prefix.md): A rollback after an empty `replace_prefix` restored an older version
- [rollback-passes-deletion-of-second-release](rule-sets/rollback-passes-deletion-of-second-release.md): A rollback could undo the edits before a deletion by the second release
- [rollback-passes-earlier-deletion](rule-sets/rollback-passes-earlier-deletion.md): A rollback past a `del --prefix` of the third release undid the edits before it
- [rollback-passes-later-guard](rule-sets/rollback-passes-later-guard.md): A rollback put a protected network back
- [rollback-previous-keeps-bad-feed-across-upgrade](rule-sets/rollback-previous-keeps-bad-feed-across-upgrade.md): `--to previous` kept a bad feed that was renewed after an upgrade
- [rollback-previous-keeps-reapplied-bad-file](rule-sets/rollback-previous-keeps-reapplied-bad-file.md): `--to previous` kept a bad file that was applied again over a manual fix
- [rollback-previous-skips-version](rule-sets/rollback-previous-skips-version.md): `rollback --to previous` went back two versions
- [rollback-repeats-schema-check](rule-sets/rollback-repeats-schema-check.md): A large rollback repeated the check of a newer schema for ever
- [rollback-restores-expired-key](rule-sets/rollback-restores-expired-key.md): A large rollback restored a key that had just expired
- [rollback-restores-wrong-blocks](rule-sets/rollback-restores-wrong-blocks.md): Undoing `apply --prune` or `del --prefix` lost recent keys and revived a lifted block
- [rollback-stays-on-feed-with-mixed-delays](rule-sets/rollback-stays-on-feed-with-mixed-delays.md): After a long outage, `--to previous` can stay on a restored feed; fixed by stored-rule-set-facts
- [rollback-takes-conditional-publication-for-repeat](rule-sets/rollback-takes-conditional-publication-for-repeat.md): A rollback can take a program's conditional publication for a repeat; fixed by stored-rule-set-facts
- [rollout-ignores-newer-guard](rule-sets/rollout-ignores-newer-guard.md): A guard that was set during a rollout did not stop it
- [schema-check-stall](rule-sets/schema-check-stall.md): The schema check of one small value stopped all writes
- [schema-error-memory](rule-sets/schema-error-memory.md): A value that failed its schema exhausted a node's memory
- [schema-exponent-crash](rule-sets/schema-exponent-crash.md): One number crashed a majority of the voters
- [single-key-overrides-use-up-records](rule-sets/single-key-overrides-use-up-records.md): One team's overrides of single keys used up the records of the cluster
- [stage-counts-unobserved-time](rule-sets/stage-counts-unobserved-time.md): A stage passed although its canary, through which the command ran, was dead throughout
- [stage-misjudges-the-scope-of-a-change](rule-sets/stage-misjudges-the-scope-of-a-change.md): A stage misjudged which keys a version changes, and which sites store them
- [stage-misjudges-which-sites-are-up](rule-sets/stage-misjudges-which-sites-are-up.md): A stage skipped a site with one replica in maintenance, and missed an outage of 13 s
- [stage-passes-without-serving-the-change](rule-sets/stage-passes-without-serving-the-change.md): A stage passed although no canary served the change
- [temporary-puts-restart-rollback](rule-sets/temporary-puts-restart-rollback.md): Small puts restarted the rollback of an expiring feed until it locked the prefix
- [two-imports-expire-guarded-feed](rule-sets/two-imports-expire-guarded-feed.md): Two writes with a `ttl` emptied a guarded feed
- [unchanged-since-misses-prefix-deletion](rule-sets/unchanged-since-misses-prefix-deletion.md): `--if-unchanged-since` missed a deletion of the prefix
- [guard-misses-network-under-numeric-namespace](rule-sets/guard-misses-network-under-numeric-namespace.md): A guard missed the network in `tenant:42:block:0.0.0.0/0`
- [nested-freezes-block-outer-freeze](rule-sets/nested-freezes-block-outer-freeze.md): A nested team's freezes made the outer team's `rollback --freeze` fail
- [stages-exit-9-for-applied-version](rule-sets/stages-exit-9-for-applied-version.md): `apply --stages` reported an applied version as withdrawn
- [temporary-key-fails-condition-after-upgrade](rule-sets/temporary-key-fails-condition-after-upgrade.md): A temporary key failed the condition of a rule set from format 2
- [dashboard-shows-abort-as-complete](rule-sets/dashboard-shows-abort-as-complete.md): The dashboard showed an abort, or a hidden write, as complete
- [ended-rollout-lists-sites-by-present-labels](rule-sets/ended-rollout-lists-sites-by-present-labels.md): An ended rollout listed sites that never had it
- [dashboard-keeps-ended-rollouts-of-old-upstream](rule-sets/dashboard-keeps-ended-rollouts-of-old-upstream.md): The dashboard kept ended rollouts if the upstream sent no age
- [ended-rollout-forgets-relabelled-site](rule-sets/ended-rollout-forgets-relabelled-site.md): An ended rollout omitted a site that had lost its label
- [history-with-site-overrides-takes-minutes](rule-sets/history-with-site-overrides-takes-minutes.md): The history of a large apply timed out if many sites had overrides
- [protect-misses-ipv6-after-hyphenated-word](rule-sets/protect-misses-ipv6-after-hyphenated-word.md): A guard missed an IPv6 address after `ip-`, and refused a public one
- [key-with-port-or-range-is-refused](rule-sets/key-with-port-or-range-is-refused.md): Keys with an IPv6 port or range were refused as misspelled
- [protect-misses-ipv6-after-hyphenated-id](rule-sets/protect-misses-ipv6-after-hyphenated-id.md): A guard missed an IPv6 address after a hyphenated ID
- [network-after-year-is-refused](rule-sets/network-after-year-is-refused.md): A canonical network after `feed-2027:` was refused as misspelled

## Input files

- [acl-without-match-option-loses-trailing-space](input-files/acl-without-match-option-loses-trailing-space.md): An ACL file lost its trailing spaces without a match type
- [command-ignores-signals-at-named-pipe](input-files/command-ignores-signals-at-named-pipe.md): A command that read a named pipe ignored SIGINT and SIGTERM
- [delete-leaves-other-spelling](input-files/delete-leaves-other-spelling.md): `del` of an address left it blocked as a /32
- [headerless-table-splits-at-wrong-separator](input-files/headerless-table-splits-at-wrong-separator.md): A table without a header was split inside its keys
- [import-wait-needs-common-prefix](input-files/import-wait-needs-common-prefix.md): `import --wait` failed for a token with two prefixes
- [input-changed-without-notice](input-files/input-changed-without-notice.md): Input files were changed or skipped without a notice
- [input-changes-text-without-notice](input-files/input-changes-text-without-notice.md): Invalid UTF-16, a mark in YAML and an exported deadline changed without notice
- [libreoffice-error-and-yaml-number-pass-silently](input-files/libreoffice-error-and-yaml-number-pass-silently.md): LibreOffice's errors were stored, and nested numbers changed without a notice
- [markdown-delimiter-is-stored](input-files/markdown-delimiter-is-stored.md): A Markdown table saved as CSV stored its row of dashes
- [nested-range-in-another-file-loses](input-files/nested-range-in-another-file-loses.md): Nested ranges were not compared across files
- [partial-import-exits-7](input-files/partial-import-exits-7.md): A partly written import exited with the code for "not applied"
- [spelling-check-misses-hexadecimal-namespace](input-files/spelling-check-misses-hexadecimal-namespace.md): A misspelled address passed after some namespaces
- [yaml-byte-order-mark-joins-key](input-files/yaml-byte-order-mark-joins-key.md): A byte-order mark in concatenated YAML became part of a key
- [yaml-records-change-numbers](input-files/yaml-records-change-numbers.md): YAML records changed keys and values that look like numbers
- [txn-accepts-null-members](input-files/txn-accepts-null-members.md): `epilog txn` took a null member for "everything"
- [nested-range-is-refused-or-loses](input-files/nested-range-is-refused-or-loses.md): A nested range was refused, or lost to the wider one
- [non-atomic-import-shortens-repeated-key](input-files/non-atomic-import-shortens-repeated-key.md): A non-atomic import gave a repeated key its last expiry, not its latest
- [imported-haproxy-acl-loses-trailing-space](input-files/imported-haproxy-acl-loses-trailing-space.md): An imported ACL pattern lost its trailing space
- [import-of-networks-takes-five-times-the-memory](input-files/import-of-networks-takes-five-times-the-memory.md): An import of plain addresses took five times the memory

## The HTTP API and watches

- [connections-exhaust-descriptors](http-api/connections-exhaust-descriptors.md): Idle client connections took every file descriptor
- [fast-watches-are-disconnected](http-api/fast-watches-are-disconnected.md): Watches that read at full speed were disconnected
- [forbidden-key-in-large-read](http-api/forbidden-key-in-large-read.md): A forbidden key late in a large read broke the connection
- [full-read-budget-breaks-pages](http-api/full-read-budget-breaks-pages.md): A full read budget refused a Redis write, and broke a scan in mid-page
- [history-page-skips-commits](http-api/history-page-skips-commits.md): A page of history skipped commits at a lagging node
- [history-wrong-keys-and-counts](http-api/history-wrong-keys-and-counts.md): History reported wrong keys, ranges, counts and tags
- [http-connection-limit-blocks-health-checks](http-api/http-connection-limit-blocks-health-checks.md): Watches and idle connections filled the HTTP connection limit
- [idle-connections-block-new-ones](http-api/idle-connections-block-new-ones.md): Idle connections blocked new ones at the descriptor limit and on the etcd port
- [listing-guards-exceeds-memory-limit](http-api/listing-guards-exceeds-memory-limit.md): Listing guards took a node far past its memory limit
- [narrow-watches-read-whole-transaction](http-api/narrow-watches-read-whole-transaction.md): After one large transaction, 1,000 narrow watches were 25 s behind
- [null-prefix](http-api/null-prefix.md): A null among a token's prefixes granted every key
- [overlapping-range-watches-stall-every-watch](http-api/overlapping-range-watches-stall-every-watch.md): 10,000 overlapping range watches silenced every watch of a node
- [prefix-deletes-stall-watches](http-api/prefix-deletes-stall-watches.md): Small prefix deletes stalled every watch of a node
- [reads-and-writes-share-cells](http-api/reads-and-writes-share-cells.md): etcd reads took the memory of writes, and Redis writes that of reads
- [resumed-watches-exhaust-memory](http-api/resumed-watches-exhaust-memory.md): Watches that resumed at different indexes ran a node out of memory
- [resumed-watches-fall-behind](http-api/resumed-watches-fall-behind.md): Watches that resumed before the last checkpoint never caught up
- [scans-under-rollout-take-no-turns](http-api/scans-under-rollout-take-no-turns.md): Reads under a large rollout took no turns, and made the canary stale
- [slow-readers-of-several-tokens-delay-a-watch](http-api/slow-readers-of-several-tokens-delay-a-watch.md): Slow readers of several tokens can delay another token's etcd watch (open)
- [slow-scans-keep-old-states](http-api/slow-scans-keep-old-states.md): Slow scans kept old states in memory without limit
- [slow-uploads-fill-budget](http-api/slow-uploads-fill-budget.md): One token's slow uploads kept out the writes of all others
- [stalled-watches-outside-budget](http-api/stalled-watches-outside-budget.md): Each stalled watch holds memory outside the budget (open)
- [unreserved-responses](http-api/unreserved-responses.md): Large HTTP responses were outside the memory budget
- [unsent-body](http-api/unsent-body.md): A body that was never sent held its connection for good
- [wait-for-memory-fails-upload](http-api/wait-for-memory-fails-upload.md): A wait for memory could fail an upload as too slow
- [waiting-reads-hold-memory](http-api/waiting-reads-hold-memory.md): Waiting reads held the memory of all readers, even after their token was revoked
- [unused-connection-closes-before-idle-timeout](http-api/unused-connection-closes-before-idle-timeout.md): A pooled connection without a request was closed before the idle timeout
- [watch-gets-deletion-of-absent-key](http-api/watch-gets-deletion-of-absent-key.md): A watch got the deletion of an absent key
- [watches-decode-unsent-values](http-api/watches-decode-unsent-values.md): One small put ended a replica whose etcd watches followed a large value
- [watches-of-large-values-exhaust-memory](http-api/watches-of-large-values-exhaust-memory.md): Watches of large values ran a node out of memory
- [delayed-put-applies-again](http-api/delayed-put-applies-again.md): A delayed put applied again, over a later value
- [concurrent-scans-starve-replication](http-api/concurrent-scans-starve-replication.md): Concurrent scans stopped a replica's replication, and deposed a leader
- [stale-node-sends-no-deadline](http-api/stale-node-sends-no-deadline.md): A node with an old state gave a write no deadline
- [large-gets-starve-replication](http-api/large-gets-starve-replication.md): Concurrent gets of a large value, or many watches, starved replication
- [ended-scan-sends-truncated-page-as-complete](http-api/ended-scan-sends-truncated-page-as-complete.md): An ended scan sent a truncated page as a complete response

## etcd

- [abandoned-ranges-keep-running](etcd/abandoned-ranges-keep-running.md): A node finished every range that its client had abandoned
- [coredns-waits-in-cache-mode](etcd/coredns-waits-in-cache-mode.md): CoreDNS waited for the leader at every query
- [deletion-of-staged-key-passes-for-change-of-base](etcd/deletion-of-staged-key-passes-for-change-of-base.md): The deletion of a key that only a rollout has gave a wrong revision or count
- [ended-lease-revives-after-election](etcd/ended-lease-revives-after-election.md): A lease that was reported as ended revived after an election
- [etcd-calls-without-token-keep-clients-out](etcd/etcd-calls-without-token-keep-clients-out.md): Unfinished etcd calls without a token kept other clients out
- [etcd-client-loops-on-large-revision](etcd/etcd-client-loops-on-large-revision.md): An etcd client with a 4 MiB limit loops on a larger revision
- [etcd-gateway-txn-takes-six-times-its-charge](etcd/etcd-gateway-txn-takes-six-times-its-charge.md): A `Txn` at the JSON gateway took six times its charge
- [etcd-health-connections-stay-busy](etcd/etcd-health-connections-stay-busy.md): Idle health checks on the etcd port held their descriptors for 15 s
- [etcd-overlapping-range-deletes-get-no-response](etcd/etcd-overlapping-range-deletes-get-no-response.md): An etcd `Txn` of many overlapping range deletes got no response
- [etcd-put-before-local-apply](etcd/etcd-put-before-local-apply.md): An etcd put was acknowledged, and then read back old
- [etcd-reads-wait-for-each-other](etcd/etcd-reads-wait-for-each-other.md): Concurrent etcd reads of a large prefix waited for each other
- [etcd-require-leader-ignored](etcd/etcd-require-leader-ignored.md): An etcd watch that required a leader stayed silent
- [etcd-sort-by-value-exhausts-memory](etcd/etcd-sort-by-value-exhausts-memory.md): An etcd range that sorts keys by value ended the node
- [etcd-success-without-write](etcd/etcd-success-without-write.md): An etcd transaction reported a put that was never committed
- [etcd-watch-at-current-revision](etcd/etcd-watch-at-current-revision.md): An etcd watch at the current revision is canceled as compacted
- [etcd-watch-resumes-in-rebuilt-cluster](etcd/etcd-watch-resumes-in-rebuilt-cluster.md): An etcd watch resumes in a rebuilt cluster that has passed its revision
- [forbidden-renewal-ends-other-leases](etcd/forbidden-renewal-ends-other-leases.md): One forbidden renewal ended a client's healthy leases
- [gateway-ignores-require-leader](etcd/gateway-ignores-require-leader.md): etcd's JSON gateway ignored require-leader
- [gateway-splits-message](etcd/gateway-splits-message.md): A watch of etcd3gw went silent at a message over 2 KiB
- [large-etcd-reads-wait-beside-full-tier](etcd/large-etcd-reads-wait-beside-full-tier.md): Two very large etcd reads can wait for each other (open)
- [leased-key-passes-for-permanent](etcd/leased-key-passes-for-permanent.md): A leased key passed for a permanent one
- [lock-has-two-holders-after-restore](etcd/lock-has-two-holders-after-restore.md): After a restore, the former holder of a lock kept renewing its lease
- [resumed-etcd-watches-stall-live-ones](etcd/resumed-etcd-watches-stall-live-ones.md): Resumed etcd watches made another token's live watch late
- [rollback-deletes-keys-of-living-lease](etcd/rollback-deletes-keys-of-living-lease.md): A rollback deleted the keys of backends whose lease still lived
- [rollback-makes-released-lock-permanent](etcd/rollback-makes-released-lock-permanent.md): A rollback brought back a released lock as a permanent key
- [slow-etcd-watches-block-other-tokens](etcd/slow-etcd-watches-block-other-tokens.md): One token's slow etcd watches delayed those of other tokens
- [surviving-lock-gets-second-holder](etcd/surviving-lock-gets-second-holder.md): After a vouch or a restore, a lock that had survived got a second holder
- [traefik-keeps-old-route](etcd/traefik-keeps-old-route.md): Traefik with two cache endpoints kept an old route
- [watch-after-idle-period-is-compacted](etcd/watch-after-idle-period-is-compacted.md): A watch at the revision before the write that ended an idle period was canceled
- [patroni-stays-at-isolated-voter](etcd/patroni-stays-at-isolated-voter.md): Patroni demoted its primary beside an isolated voter
- [cache-pauses-three-seconds-at-cut](etcd/cache-pauses-three-seconds-at-cut.md): A cache's reads paused for 3 s instead of 1 s when its site was cut off
- [reload-fails-waiting-etcd-lock](etcd/reload-fails-waiting-etcd-lock.md): A reload ended the waiters of etcd locks

## Redis

- [go-redis-repeats-pipeline](redis/go-redis-repeats-pipeline.md): go-redis applied a write four times, and reported that it failed
- [large-pipeline-deadlock](redis/large-pipeline-deadlock.md): A large Redis pipeline deadlocked
- [large-redis-writes-wait-for-each-other](redis/large-redis-writes-wait-for-each-other.md): A few large Redis writes at once were refused at an idle node
- [pipeline-removes-permanent-block](redis/pipeline-removes-permanent-block.md): A Redis pipeline removed a permanent block
- [redis-connection-fails-after-restore](redis/redis-connection-fails-after-restore.md): After a restore, a Redis connection failed every read
- [redis-exists-misses-set](redis/redis-exists-misses-set.md): `EXISTS` said that a set with members was absent
- [redis-expire-exhausts-memory](redis/redis-expire-exhausts-memory.md): `EXPIRE` of a large value ended the node
- [redis-expire-gt-uses-wall-clock](redis/redis-expire-gt-uses-wall-clock.md): `EXPIRE GT` shortened a block at a site with a fast clock
- [redis-lost-write-at-late-restore](redis/redis-lost-write-at-late-restore.md): A lost Redis write went unreported at a node that restored late
- [redis-pipeline-at-stale-site](redis/redis-pipeline-at-stale-site.md): At a stale site, one `DEL` failed the `SET`s of its pipeline
- [redis-pipeline-commits-after-client-left](redis/redis-pipeline-commits-after-client-left.md): One invalid command made a Redis pipeline commit long after its client had left
- [redis-pipeline-keeps-old-read-error](redis/redis-pipeline-keeps-old-read-error.md): A Redis pipeline kept getting `too_stale` from a site that was current again
- [redis-pipeline-limit-counts-executed-requests](redis/redis-pipeline-limit-counts-executed-requests.md): Executed requests counted toward the limit of a Redis pipeline
- [redis-pipeline-outlives-its-client](redis/redis-pipeline-outlives-its-client.md): A Redis pipeline of slow commands outlived its client
- [redis-pool-misses-write-after-start](redis/redis-pool-misses-write-after-start.md): Just after a start, another Redis connection missed an acknowledged write
- [redis-read-ahead-keeps-expired-deadline](redis/redis-read-ahead-keeps-expired-deadline.md): A streaming Redis pipeline hung 30 s after one large request
- [redis-send-buffers](redis/redis-send-buffers.md): The kernel's send buffers of Redis connections were outside the memory budget
- [redis-write-hides-lost-write](redis/redis-write-hides-lost-write.md): A Redis write hid the loss of an earlier one
- [redis-writes-fail-only-in-pipeline](redis/redis-writes-fail-only-in-pipeline.md): At a stale site, some Redis writes failed only in a pipeline
- [redis-multi-loses-del-before-set](redis/redis-multi-loses-del-before-set.md): A `MULTI` block lost a `DEL` before a `SET` of the same key
- [redis-sadd-during-rollout-blocks-nobody](redis/redis-sadd-during-rollout-blocks-nobody.md): `SADD` of a member that a rollout drops did nothing
- [redis-expire-gt-shortens-hidden-block](redis/redis-expire-gt-shortens-hidden-block.md): `EXPIRE GT` shortened a temporary value that an entry hid
- [set-nx-ignores-rollout](redis/set-nx-ignores-rollout.md): `SET NX` answered that a key exists which a rollout drops
- [reload-cuts-off-slow-redis-reader](redis/reload-cuts-off-slow-redis-reader.md): A reload cut off a client that was still reading
- [reload-breaks-redis-scan](redis/reload-breaks-redis-scan.md): A reload ended Redis scans
- [reconnection-during-reload-is-reset](redis/reconnection-during-reload-is-reset.md): A Redis client that connected again during a reload was reset

## The Go client and embedding

- [background-check-moves-client-beyond-its-timeout](go-client/background-check-moves-client-beyond-its-timeout.md): A Go client stayed at an endpoint beyond its timeout
- [callers-share-cursors-and-copy-values](go-client/callers-share-cursors-and-copy-values.md): One caller could expire another's Redis cursors, and each stalled watch held its own copy of a value
- [diverged-embedded-replica-keeps-running](go-client/diverged-embedded-replica-keeps-running.md): An embedded replica that had diverged never closed `Done()`
- [embedded-bytes-fault-or-change](go-client/embedded-bytes-fault-or-change.md): An embedding program panicked on a full disk, and could read a damaged value
- [embedded-match-allocates-under-override](go-client/embedded-match-allocates-under-override.md): Embedded lookups allocated under an override
- [embedded-replicas-upgraded-last](go-client/embedded-replicas-upgraded-last.md): The upgrade's steps rebuilt embedded replicas after the voters
- [go-client-aborts-queued-upload](go-client/go-client-aborts-queued-upload.md): The Go client aborted an upload behind a deep queue
- [go-client-aborts-slow-download](go-client/go-client-aborts-slow-download.md): The Go client aborted a response that was still arriving
- [go-client-canceled-writes-stay-at-hung-endpoint](go-client/go-client-canceled-writes-stay-at-hung-endpoint.md): After one late write, a Go client's canceled writes never left a hung endpoint
- [go-client-changes-binary-prefix](go-client/go-client-changes-binary-prefix.md): The Go client changed a prefix that is not UTF-8
- [go-client-discards-answer-of-cut-off-site](go-client/go-client-discards-answer-of-cut-off-site.md): At a cut-off site, a Go client's short reads failed although the replica answered
- [go-client-get-keeps-expiry-of-failed-attempt](go-client/go-client-get-keeps-expiry-of-failed-attempt.md): The Go client's `Get` returned the expiry of a failed attempt
- [go-client-hides-lost-index](go-client/go-client-hides-lost-index.md): After a restore, the Go client hid a lost index and forgot a valid one
- [go-client-index-zero-drops-min-index](go-client/go-client-index-zero-drops-min-index.md): The Go client's `WithIndex(0)` dropped the minimum index
- [go-client-leaves-local-site](go-client/go-client-leaves-local-site.md): One late write moved a Go client's reads off a healthy site
- [go-client-misses-rebuild-after-only-writes](go-client/go-client-misses-rebuild-after-only-writes.md): A Go client that had only written did not notice a rebuilt cluster
- [go-client-reads-backward](go-client/go-client-reads-backward.md): The Go client read backward after `GetHistory`
- [go-client-short-deadline-misses-rebuild](go-client/go-client-short-deadline-misses-rebuild.md): A Go client with short deadlines never noticed a rebuilt cluster
- [go-client-short-deadline](go-client/go-client-short-deadline.md): A Go client with short deadlines never left a hung endpoint
- [go-client-stale-guard-refusal](go-client/go-client-stale-guard-refusal.md): `CheckRuleSet` returned a stale endpoint's refusal
- [go-client-stays-at-endpoint-beyond-its-deadline](go-client/go-client-stays-at-endpoint-beyond-its-deadline.md): A Go client moved to an endpoint that could not answer within its deadline
- [go-client-stays-at-stale-site](go-client/go-client-stays-at-stale-site.md): A Go client with short deadlines never left a stale site
- [min-index-zero-forgets-write](go-client/min-index-zero-forgets-write.md): `EPILOG.MININDEX 0` made a Redis connection forget its last write
- [go-client-mixes-indexes-of-two-clusters](go-client/go-client-mixes-indexes-of-two-clusters.md): The Go client mixed the indexes of two clusters
- [watch-takes-the-only-history-mismatch](go-client/watch-takes-the-only-history-mismatch.md): A watch took the Go client's one `HistoryMismatch`
- [go-client-uses-indexes-of-replaced-cluster](go-client/go-client-uses-indexes-of-replaced-cluster.md): A new cluster accepted a condition on an index of the old one

## Rendered files and proxies

- [authorize-admits-everyone-for-misspelled-prefix](rendering/authorize-admits-everyone-for-misspelled-prefix.md): `/v1/authorize` admitted everyone for a misspelled prefix
- [deleted-shared-file-goes-back](rendering/deleted-shared-file-goes-back.md): A deleted shared file could go back to an older index
- [first-key-of-empty-map-never-matches](rendering/first-key-of-empty-map-never-matches.md): The first key of an empty HAProxy map missed its client
- [haproxy-map-rewrites-networks](rendering/haproxy-map-rewrites-networks.md): `haproxy-map` changed its keys if every one was a network
- [haproxy-reload-lifts-confirmed-block](rendering/haproxy-reload-lifts-confirmed-block.md): A reload of HAProxy lifted a confirmed block
- [lua-max-staleness-understates-age](rendering/lua-max-staleness-understates-age.md): The Lua module's `max_staleness` understated the age
- [moved-rendered-file-is-not-reloaded](rendering/moved-rendered-file-is-not-reloaded.md): A rendered file that was moved away and back was not reloaded
- [nginx-blocks-cut-capture](rendering/nginx-blocks-cut-capture.md): Rendered nginx blocks cut a capture at `$request_id`
- [nginx-blocks-lose-captures-in-cache-update](rendering/nginx-blocks-lose-captures-in-cache-update.md): Rendered nginx blocks lost `$1` in a background cache update
- [nginx-geo-broadcast-network](rendering/nginx-geo-broadcast-network.md): A bogon list stopped nginx from starting
- [nginx-map-ignores-case-by-default](rendering/nginx-map-ignores-case-by-default.md): An nginx map ignored case by default
- [nginx-reload-accepts-respawned-worker](rendering/nginx-reload-accepts-respawned-worker.md): nginx's reload script took a respawned worker for a reload
- [nginx-reload-loses-lua-rules](rendering/nginx-reload-loses-lua-rules.md): A reload of nginx lost the Lua module's rules and index
- [nginx-reload-succeeds-when-master-dies](rendering/nginx-reload-succeeds-when-master-dies.md): nginx's reload script succeeded if the master died
- [proxies-match-other-keys](rendering/proxies-match-other-keys.md): nginx and HAProxy matched keys that Epilog does not
- [range-deletions-stall-lua-workers](rendering/range-deletions-stall-lua-workers.md): A series of range deletions stalled nginx's workers
- [reader-changes-result-of-wait](rendering/reader-changes-result-of-wait.md): A read-only token made another team's `--wait` pass
- [refused-value-stops-haproxy](rendering/refused-value-stops-haproxy.md): A value that HAProxy refuses could reach its file, or stop that file
- [reloads-exhaust-nginx-processes](rendering/reloads-exhaust-nginx-processes.md): Reloads filled nginx's process table
- [render-crash-takes-haproxy-map-back](rendering/render-crash-takes-haproxy-map-back.md): A crash of `render` took HAProxy's map back
- [render-mixes-two-clusters](rendering/render-mixes-two-clusters.md): A rendered file mixed two clusters
- [render-never-reloads-after-once](rendering/render-never-reloads-after-once.md): A proxy kept its old rules after `render --once`
- [render-omits-network-and-wait-passes](rendering/render-omits-network-and-wait-passes.md): `--wait` passed although a rendered file lacked a network
- [render-once-reloads-at-every-run](rendering/render-once-reloads-at-every-run.md): `render --once` reloaded at every run if its reload set the file's group
- [render-output-through-link-parent-writes-other-file](rendering/render-output-through-link-parent-writes-other-file.md): `--output LINK/../FILE` rendered another file
- [render-skips-reload-of-restored-file](rendering/render-skips-reload-of-restored-file.md): `render` confirmed without a reload once another program had restored its file
- [render-start-hangs-on-stale-pid-file](rendering/render-start-hangs-on-stale-pid-file.md): The reload at `render`'s start hung on a stale PID file
- [render-stays-at-paused-endpoint](rendering/render-stays-at-paused-endpoint.md): `render` took 8 s to leave a paused endpoint
- [renderer-lost-with-data-directory](rendering/renderer-lost-with-data-directory.md): `--wait` passed with a dead `render` after its node lost its data
- [renderers-share-a-name](rendering/renderers-share-a-name.md): A live `render` hid a dead one with the same host name and path
- [stage-ignores-render-at-another-node](rendering/stage-ignores-render-at-another-node.md): A stage ignored a `render` that reported to another node
- [template-changes-stored-text](rendering/template-changes-stored-text.md): Templates rendered wrong text, and let a value be HAProxy syntax
- [template-json-changes-text-or-breaks-yaml](rendering/template-json-changes-text-or-breaks-yaml.md): A template's `json` changed text or broke YAML
- [template-key-becomes-nginx-syntax](rendering/template-key-becomes-nginx-syntax.md): A key in a template became a parameter of nginx
- [template-orders-decimals-as-text](rendering/template-orders-decimals-as-text.md): A template took 10.0 for less than 9.5
- [unrenderable-key-installs-half-a-transaction](rendering/unrenderable-key-installs-half-a-transaction.md): One unrenderable key installed half of a transaction
- [wait-passes-after-interrupted-nginx-reload](rendering/wait-passes-after-interrupted-nginx-reload.md): `--wait` passed early after an interrupted nginx reload
- [wait-passes-after-rendered-file-is-overwritten](rendering/wait-passes-after-rendered-file-is-overwritten.md): `--wait` passed after another program had overwritten a rendered file
- [wait-passes-before-nginx-reloads](rendering/wait-passes-before-nginx-reloads.md): `--wait` passed before nginx had reloaded
- [txn-wait-misses-deleted-keys](rendering/txn-wait-misses-deleted-keys.md): `txn --wait` passed while a rendered file still had a deleted key
- [withheld-feed-holds-back-unrelated-blocks](rendering/withheld-feed-holds-back-unrelated-blocks.md): A large withheld feed held back or delayed unrelated blocks
- [template-networks-compared-as-text](rendering/template-networks-compared-as-text.md): A template's networks were compared as text
- [withheld-expiry-exposes-wider-network](rendering/withheld-expiry-exposes-wider-network.md): A partly withheld expiry allowed an address that every version denies
- [wait-passes-while-lua-workers-have-old-rules](rendering/wait-passes-while-lua-workers-have-old-rules.md): `--wait` passed while nginx's Lua workers had old rules
- [wait-passes-although-nginx-rejects-reload](rendering/wait-passes-although-nginx-rejects-reload.md): `--wait` passed although nginx had rejected the reload
- [wait-confirms-haproxy-map-changed-by-set-map](rendering/wait-confirms-haproxy-map-changed-by-set-map.md): `--wait` confirmed a value that `set map` had replaced
- [sidecar-render-confirms-block-that-reload-lifts](rendering/sidecar-render-confirms-block-that-reload-lifts.md): A `render` in its own PID namespace confirmed a block that a reload lifted
- [sidecar-render-exhausts-nginx-processes](rendering/sidecar-render-exhausts-nginx-processes.md): A `render` in its own PID namespace reloaded nginx until it stopped answering
- [later-transaction-passes-withheld-overlapping-key](rendering/later-transaction-passes-withheld-overlapping-key.md): A later allow passed a withheld deny, and an exact key waited for one that contained it
- [render-omits-key-that-replaced-wider-block](rendering/render-omits-key-that-replaced-wider-block.md): A new or upgraded `render` dropped a block that an unrenderable key had replaced
- [many-omitted-keys-delay-blocks](rendering/many-omitted-keys-delay-blocks.md): Thousands of omitted keys delayed blocks
- [long-stop-withholds-every-change](rendering/long-stop-withholds-every-change.md): After a long stop, one bad key withheld every change of that time
- [upgraded-render-stops-beside-served-default-key](rendering/upgraded-render-stops-beside-served-default-key.md): An upgraded `render` stopped beside the key `default`
- [authorize-admits-everyone-for-unrelated-prefix](rendering/authorize-admits-everyone-for-unrelated-prefix.md): `/v1/authorize` admitted everyone for a prefix that resembled no list
- [expiry-at-scoped-follower-replaces-haproxy-map](rendering/expiry-at-scoped-follower-replaces-haproxy-map.md): Each expiry at a scoped follower replaced HAProxy's whole map
- [haproxy-restart-during-replacement-is-repaired-late](rendering/haproxy-restart-during-replacement-is-repaired-late.md): HAProxy's restart during a replacement was repaired up to 5 s late
- [render-never-rescans-beside-unready-endpoint](rendering/render-never-rescans-beside-unready-endpoint.md): `render` never scanned again while a fallback endpoint was behind
- [stale-fallback-makes-render-exit](rendering/stale-fallback-makes-render-exit.md): A stale fallback made `render` exit when its own node restarted
- [template-origin-judged-from-parse-tree](rendering/template-origin-judged-from-parse-tree.md): A key became nginx syntax through a variable, and a template's own `default` was refused
- [omitted-key-judged-without-earlier-answer](rendering/omitted-key-judged-without-earlier-answer.md): A new server installed half a transaction, and an upgraded one stopped following
- [nginx-syntax-guessed-from-one-line](rendering/nginx-syntax-guessed-from-one-line.md): The position of stored text in an nginx statement was guessed from one line
- [lua-cache-served-before-endpoints](rendering/lua-cache-served-before-endpoints.md): New Lua workers served an old cache, or missed the current one
- [wrapper-script-taken-for-haproxy-master](rendering/wrapper-script-taken-for-haproxy-master.md): No wait passed under a script with "haproxy" in its name
- [empty-deny-list-refuses-everyone](rendering/empty-deny-list-refuses-everyone.md): `/v1/authorize` refused everyone for an empty list, and admitted everyone for the token's prefix
- [lua-serves-cache-of-another-nginx-instance](rendering/lua-serves-cache-of-another-nginx-instance.md): Lua workers served the cache of another nginx
- [template-constant-through-nginx-is-refused](rendering/template-constant-through-nginx-is-refused.md): A template's constant was refused as stored syntax
- [template-prints-random-marker](rendering/template-prints-random-marker.md): A template printed the random marker
- [authorize-refuses-everyone-after-write-to-another-list](rendering/authorize-refuses-everyone-after-write-to-another-list.md): A write to another list made an empty deny list refuse everyone
- [stage-ignores-render-at-foreign-follower](rendering/stage-ignores-render-at-foreign-follower.md): A stage ignored a `render` at a follower of another site
- [sidecar-render-cannot-see-reloads](rendering/sidecar-render-cannot-see-reloads.md): In its own PID namespace, `render` sees neither a reload of HAProxy nor the old workers of nginx (open)
- [authorize-refuses-list-with-host-names](rendering/authorize-refuses-list-with-host-names.md): `/v1/authorize` refused a list with many host names
- [lua-registrations-exceed-limit-and-fail-waits](rendering/lua-registrations-exceed-limit-and-fail-waits.md): The registrations of 45 nginx servers failed every wait
- [upgraded-template-freezes-after-repeated-put](rendering/upgraded-template-freezes-after-repeated-put.md): An upgraded template file stopped after a repeated put of `default`
- [lua-new-cache-directory-leaves-silent-registration](rendering/lua-new-cache-directory-leaves-silent-registration.md): A new `cache_directory` left a silent registration
- [lua-old-worker-admits-confirmed-block](rendering/lua-old-worker-admits-confirmed-block.md): An old Lua worker admitted a confirmed block
- [lua-refuses-former-site-name](rendering/lua-refuses-former-site-name.md): New Lua workers were refused for their site's former name
- [many-registrations-stall-follower](rendering/many-registrations-stall-follower.md): About 1,000 simultaneous registrations stalled a node
- [lua-instances-with-relative-prefix-share-registration](rendering/lua-instances-with-relative-prefix-share-registration.md): Two nginx with a relative `-p` shared one registration
- [openresty-escapes-reload-hold](rendering/openresty-escapes-reload-hold.md): The check of old workers missed OpenResty
- [proxy-templates-slower-than-40c47cac](rendering/proxy-templates-slower-than-40c47cac.md): Templates for proxies took over twice as long as with 40c47cac
- [benchmark-fails-on-lua-registration](rendering/benchmark-fails-on-lua-registration.md): `epilog-bench proxies --cases nginx,haproxy` waited for the stopped nginx
- [follower-recovers-one-renderer-per-prefix](rendering/follower-recovers-one-renderer-per-prefix.md): A follower that lost its data recovered one renderer for each group
- [grouped-renderers-rewrite-upstream-registry](rendering/grouped-renderers-rewrite-upstream-registry.md): Grouped renderers made the upstream rewrite its registry
- [lua-old-worker-cannot-catch-up](rendering/lua-old-worker-cannot-catch-up.md): An old Lua worker that could not catch up admitted a confirmed block
- [lua-old-worker-skips-catch-up-after-outage](rendering/lua-old-worker-skips-catch-up-after-outage.md): An old Lua worker skipped its catch-up after an outage
- [lua-old-worker-delays-each-lookup](rendering/lua-old-worker-delays-each-lookup.md): Each lookup of an old Lua worker waited for a hung first endpoint
- [lua-old-worker-fails-max-staleness](rendering/lua-old-worker-fails-max-staleness.md): An old Lua worker exceeded `max_staleness` in an idle cluster
- [lua-hidden-master-leaves-silent-registration](rendering/lua-hidden-master-leaves-silent-registration.md): With `hidepid`, a new `cache_directory` left a silent registration
- [lua-containers-with-one-cache-volume-fail-waits](rendering/lua-containers-with-one-cache-volume-fail-waits.md): Two nginx containers with one cache volume failed most waits
- [lua-cache-stops-after-aborted-binary-upgrade](rendering/lua-cache-stops-after-aborted-binary-upgrade.md): The Lua cache stopped after an aborted upgrade of nginx's binary
- [lua-old-worker-skips-cache-of-middle-reload](rendering/lua-old-worker-skips-cache-of-middle-reload.md): An old Lua worker missed confirmed changes after a second reload
- [follower-with-many-long-renderer-names-fails-waits](rendering/follower-with-many-long-renderer-names-fails-waits.md): A follower with about 1,000 long renderer names failed every wait
- [upgraded-template-confuses-keys-with-one-start](rendering/upgraded-template-confuses-keys-with-one-start.md): An upgraded template file took a new key for one that it had
- [upgraded-template-stops-without-log](rendering/upgraded-template-stops-without-log.md): An upgraded template file with a key that is syntax could stop
- [unchanged-apply-confirms-map-changed-by-set-map](rendering/unchanged-apply-confirms-map-changed-by-set-map.md): An `apply` without changes confirmed a value that `set map` had replaced

## Sites and followers

- [follower-keeps-previous-site-of-upstream](sites/follower-keeps-previous-site-of-upstream.md): A follower kept the previous site of its only upstream
- [follower-falls-behind-without-bbr](sites/follower-falls-behind-without-bbr.md): A follower without BBR fell behind at 5% loss
- [proxy-refusal-of-subflow-stops-follower](sites/proxy-refusal-of-subflow-stops-follower.md): A proxy that refused one subflow stopped the follower
- [subflows-slow-follower-on-narrow-link](sites/subflows-slow-follower-on-narrow-link.md): Subflows slowed a follower on a narrow link
- [followers-pass-requests-in-a-loop](sites/followers-pass-requests-in-a-loop.md): Followers that were each other's fallback passed a request in a loop
- [join-token-of-retired-site-works-again](sites/join-token-of-retired-site-works-again.md): The join token of a retired site worked again once its name was reused
- [relayed-read-has-upstream-site](sites/relayed-read-has-upstream-site.md): A scoped follower answered a relayed read with its upstream's site
- [releases-disagree-on-site-region](sites/releases-disagree-on-site-region.md): During an upgrade, the two releases disagreed on a site's region
- [reloaded-follower-refuses-write-that-commits](sites/reloaded-follower-refuses-write-that-commits.md): A reloading follower answered "not applied" to a write that committed
- [renamed-site-passes-for-retired](sites/renamed-site-passes-for-retired.md): A renamed site with a retired replica passed for a retired site
- [restart-of-namesake-hides-hung-follower](sites/restart-of-namesake-hides-hung-follower.md): A restart or a reload of a follower hid a hung one of the same name
- [roster-change-conflicts-with-unrelated-changes](sites/roster-change-conflicts-with-unrelated-changes.md): A change of the roster exhausted its attempts on unrelated changes
- [roster-lists-labels-without-effect](sites/roster-lists-labels-without-effect.md): The roster listed labels that had no effect
- [scoped-follower-never-becomes-current](sites/scoped-follower-never-becomes-current.md): A scoped follower never became current: three causes
- [scoped-follower-refuses-rights-outside-scope](sites/scoped-follower-refuses-rights-outside-scope.md): A scoped follower refused tokens and writes that were valid outside its scope
- [scoped-follower-stays-with-degraded-upstream](sites/scoped-follower-stays-with-degraded-upstream.md): A scoped follower stayed with a degraded upstream during a large value
- [site-has-labels-of-first-replica](sites/site-has-labels-of-first-replica.md): A site had the labels of whichever replica was first
- [site-label-cuts-off-followers](sites/site-label-cuts-off-followers.md): Changing the label `site` cut off followers, and gave readers the base
- [wait-confirms-follower-of-another-site](sites/wait-confirms-follower-of-another-site.md): `--wait` confirmed a follower that served another site
- [wait-misses-new-follower-below-follower](sites/wait-misses-new-follower-below-follower.md): `--wait` missed a follower of a follower that had just begun to serve
- [wait-omits-follower-registered-elsewhere](sites/wait-omits-follower-registered-elsewhere.md): The wait for a site omitted a follower that was registered at another
- [watch-keeps-site-after-follower-moves](sites/watch-keeps-site-after-follower-moves.md): A watch kept the previous site after its follower had moved
- [widened-scope-stays-forbidden](sites/widened-scope-stays-forbidden.md): After a scope was widened, tokens in use were refused on the new prefix
- [scoped-follower-ends-at-degraded-fallback](sites/scoped-follower-ends-at-degraded-fallback.md): A scoped follower left a good upstream during a large value, and stayed at a degraded one
- [follower-with-earlier-disk-fails-every-wait](sites/follower-with-earlier-disk-fails-every-wait.md): A crashed follower that returned on an earlier or copied directory failed every wait for 5 minutes
- [stopped-follower-returns-after-rolling-restart](sites/stopped-follower-returns-after-rolling-restart.md): A follower that had left was registered again after a restart of its upstream
- [namesake-with-new-disk-hides-hung-follower](sites/namesake-with-new-disk-hides-hung-follower.md): A namesake with an empty or copied directory hid a hung follower
- [follower-with-other-disk-forgets-render](sites/follower-with-other-disk-forgets-render.md): A follower with an old disk, or a new one at another upstream, forgot its rendered files
- [stopped-follower-drops-its-render-from-wait](sites/stopped-follower-drops-its-render-from-wait.md): Stopping a follower unregistered its rendered files
- [follower-stopped-during-reload-stays-registered](sites/follower-stopped-during-reload-stays-registered.md): A follower that stopped during a reload stayed registered
- [follower-that-crashed-twice-counts-twice](sites/follower-that-crashed-twice-counts-twice.md): A follower that crashed twice while its upstream restarted counted twice
- [wait-fails-for-follower-known-only-to-dead-fallback](sites/wait-fails-for-follower-known-only-to-dead-fallback.md): A follower that had moved stayed registered at a dead fallback
- [upgraded-follower-refuses-render-with-site-token](sites/upgraded-follower-refuses-render-with-site-token.md): An upgraded follower refused a renderer with another site's token
- [follower-blames-own-log-for-foreign-block](sites/follower-blames-own-log-for-foreign-block.md): A follower took a foreign block for its own divergence
- [follower-offer-diverges-healthy-site](sites/follower-offer-diverges-healthy-site.md): A follower's offer made a healthy site diverge
- [followers-behind-own-load-balancer-never-recover](sites/followers-behind-own-load-balancer-never-recover.md): Followers behind their own load balancer stayed stale
- [paused-upstream-behind-load-balancer-stalls-followers](sites/paused-upstream-behind-load-balancer-stalls-followers.md): A paused upstream behind a load balancer stalled followers for 7 s
- [status-loops-between-old-followers](sites/status-loops-between-old-followers.md): A request looped through a follower of 40c47cac
- [scoped-follower-calls-busy-valid-token-unknown](sites/scoped-follower-calls-busy-valid-token-unknown.md): A busy or cut-off scoped follower called a valid token unknown
- [scoped-follower-refuses-redis-del-outside-scope](sites/scoped-follower-refuses-redis-del-outside-scope.md): A scoped follower passed on only some writes outside its scope
- [upgraded-scoped-follower-refuses-write-outside-scope](sites/upgraded-scoped-follower-refuses-write-outside-scope.md): An upgraded scoped follower refused a permitted write outside its scope
- [scoped-follower-cancels-watch-at-its-copy](sites/scoped-follower-cancels-watch-at-its-copy.md): A new scoped follower canceled an etcd watch at the current revision
- [scoped-follower-does-not-relay-backup](sites/scoped-follower-does-not-relay-backup.md): A scoped follower refused a backup token
- [delayed-poll-revives-crashed-follower](sites/delayed-poll-revives-crashed-follower.md): One crash of a follower beside a paused upstream failed every wait
- [sadd-outside-scope-is-lost-at-rollout-finish](sites/sadd-outside-scope-is-lost-at-rollout-finish.md): A scoped follower acknowledged a SADD that a rollout's finish deleted
- [upgraded-scoped-follower-refuses-hset-in-scope](sites/upgraded-scoped-follower-refuses-hset-in-scope.md): A scoped follower refused a permitted HSET
- [clean-restarts-beside-paused-fallback-fail-waits](sites/clean-restarts-beside-paused-fallback-fail-waits.md): Two restarts of a follower beside a paused upstream failed every wait
- [namesakes-adopt-rendered-files-from-old-upstream](sites/namesakes-adopt-rendered-files-from-old-upstream.md): Followers with one name adopted each other's rendered files
- [recovered-ephemeral-render-never-expires](sites/recovered-ephemeral-render-never-expires.md): An ephemeral rendered file became permanent at a follower with an empty disk
- [follower-behind-http-balancer-returns-to-paused-node](sites/follower-behind-http-balancer-returns-to-paused-node.md): Followers stalled behind a load balancer that assigns each request
- [returning-scoped-followers-take-upstream-past-memory-limit](sites/returning-scoped-followers-take-upstream-past-memory-limit.md): Returning scoped followers took their upstream past its memory limit
- [checkpoint-copy-makes-follower-on-narrow-lan-stale](sites/checkpoint-copy-makes-follower-on-narrow-lan-stale.md): A copied checkpoint made followers on a narrow LAN stale
- [copy-budget-allows-twice-its-size](sites/copy-budget-allows-twice-its-size.md): An upstream sent 2 GiB of checkpoint copies in a minute, where the manual says 1
- [reload-suspends-checkpoint-copies](sites/reload-suspends-checkpoint-copies.md): A reload or `verify` during a copy suspended the next ten
- [unchecked-signature-stops-next-receiver](sites/unchecked-signature-stops-next-receiver.md): A block that was stored with a wrong signature stopped the next follower and an offer

## Operations and security

- [audit-hides-change-of-long-guard-rule](operations/audit-hides-change-of-long-guard-rule.md): The audit showed no change for a long guard rule
- [sample-fails-sites-of-small-majority](operations/sample-fails-sites-of-small-majority.md): The readiness check failed healthy sites while the voters were down
- [audit-misses-rule-set-deletion](operations/audit-misses-rule-set-deletion.md): The audit missed the deletion of a rule set beside a temporary block
- [audit-prefix-matches-shorter-keys](operations/audit-prefix-matches-shorter-keys.md): `audit --prefix` listed overrides of shorter keys
- [background-tab-title-is-late](operations/background-tab-title-is-late.md): The title of a dashboard in a background tab was 20 s late
- [container-has-no-tmp](operations/container-has-no-tmp.md): `restore --overwrite` could not run in the container
- [cut-off-voter-silences-site-alerts](operations/cut-off-voter-silences-site-alerts.md): A cut-off voter silenced a site's alerts
- [first-status-blames-sites](operations/first-status-blames-sites.md): A first `status` on a loaded node called healthy sites unreachable
- [help-retries-full-output](operations/help-retries-full-output.md): `--help` into a full disk never ended
- [lost-rotation-changes-token-lifetime](operations/lost-rotation-changes-token-lifetime.md): After a lost rotation, the next one gave a permanent token an expiry
- [lost-rotation-response](operations/lost-rotation-response.md): A lost response to a rotation locked every administrator out
- [maintenance-alerts-without-voters](operations/maintenance-alerts-without-voters.md): A site in maintenance alerted while every voter was down
- [memory-high-and-resized-limit-are-ignored](operations/memory-high-and-resized-limit-are-ignored.md): The default memory limit ignored `memory.high`, and a limit that was lowered
- [overload-alert-ignores-redis](operations/overload-alert-ignores-redis.md): `EpilogOverloaded` never fired for writers that use the Redis protocol
- [repeated-site-add-erases-labels](operations/repeated-site-add-erases-labels.md): A repeated `site add` erased labels in a bundle
- [retired-site-enrolled-again](operations/retired-site-enrolled-again.md): The API could enrol a site that was retired for good
- [revoke-all-raises-false-alarm](operations/revoke-all-raises-false-alarm.md): A restore that revoked every certificate raised a false alarm
- [revoked-join-token-hides-follower](operations/revoked-join-token-hides-follower.md): A check can miss a follower after its site's last join token is gone
- [revoked-token-keeps-streams-and-connection](operations/revoked-token-keeps-streams-and-connection.md): A revoked token kept etcd streams and a busy Redis connection
- [site-that-cannot-send-blames-the-fleet](operations/site-that-cannot-send-blames-the-fleet.md): A site that could not send called every other node unreachable
- [status-says-writes-work-at-blocked-site](operations/status-says-writes-work-at-blocked-site.md): `status` said that writes work at a site where each one failed
- [stolen-keys](operations/stolen-keys.md): Two powers of a stolen key
- [token-change-repeats-write](operations/token-change-repeats-write.md): The Go client applied a write twice after its token changed
- [verify-and-alert-miss-diverged-site](operations/verify-and-alert-miss-diverged-site.md): `verify --min-percent` and an alert missed a diverged site
- [verify-joins-older-run](operations/verify-joins-older-run.md): `verify` reported an index from before its own start
- [write-outage-banner-scrolls-away](operations/write-outage-banner-scrolls-away.md): The dashboard's banner for a write outage scrolled out of view
- [blocked-log-stops-node](operations/blocked-log-stops-node.md): A blocked standard error stopped consensus, and a closed one ended the node
- [revoked-token-keeps-downloading](operations/revoked-token-keeps-downloading.md): A revoked token kept downloading a backup
- [follower-keeps-removed-authority](operations/follower-keeps-removed-authority.md): A follower kept trusting an authority that had left its file
- [token-flag-loses-to-variable](operations/token-flag-loses-to-variable.md): `--token` lost to the administrator's file
- [second-upgrade-skips-site-check](operations/second-upgrade-skips-site-check.md): After going back, a second upgrade skipped the check of the sites
- [revoked-token-downloads-over-redis-and-etcd](operations/revoked-token-downloads-over-redis-and-etcd.md): A revoked token kept downloading a Redis or etcd response
- [running-site-adopts-credentials-of-another-cluster](operations/running-site-adopts-credentials-of-another-cluster.md): A running node accepted the certificates of another cluster
- [owner-displaces-administration-audit](operations/owner-displaces-administration-audit.md): An owner's token displaced the administration's audit
- [audit-of-prefix-omits-join-token](operations/audit-of-prefix-omits-join-token.md): The audit of a prefix omitted a join token for every key
- [commands-print-stored-control-characters](operations/commands-print-stored-control-characters.md): Three commands printed stored control characters
- [tls-bundle-refuses-local-readers](operations/tls-bundle-refuses-local-readers.md): A TLS bundle refused anonymous reads on loopback
- [commands-read-tls-authority-once](operations/commands-read-tls-authority-once.md): A running command kept the first content of --tls-ca
- [cert-check-ignores-followers](operations/cert-check-ignores-followers.md): The check of a rotation ignored followers
- [check-passes-for-another-cluster](operations/check-passes-for-another-cluster.md): `--check` passed for the bundle of another cluster
- [reload-kills-voter-after-bundle-sync](operations/reload-kills-voter-after-bundle-sync.md): A reload ended a healthy node
- [reload-of-cut-off-site-drops-applied-state](operations/reload-of-cut-off-site-drops-applied-state.md): A reload took a cut-off site back before a transaction that it had served
- [reload-fails-request-after-half-a-second](operations/reload-fails-request-after-half-a-second.md): A reload cut off a request that had just begun
- [reload-of-all-voters-waits-without-leader](operations/reload-of-all-voters-waits-without-leader.md): Voters that reloaded together waited 6 s without a leader
- [reload-to-40c47cac-drops-state-of-new-cluster](operations/reload-to-40c47cac-drops-state-of-new-cluster.md): A reload to 40c47cac left a node of a new cluster with an empty store
- [reload-from-40c47cac-exceeds-memory-limit](operations/reload-from-40c47cac-exceeds-memory-limit.md): The replay of a reload exceeded the memory limit
- [reload-ends-voter-without-witness-directory](operations/reload-ends-voter-without-witness-directory.md): A reload ended a voter whose witness directory was gone
- [lost-and-found-fails-reload](operations/lost-and-found-fails-reload.md): `lost+found` failed the check and the reload of a node that is not root
- [stalled-client-delays-others-in-reload](operations/stalled-client-delays-others-in-reload.md): One stalled client held all others for 3 s in a reload
- [diff-at-old-node-hides-deletions](operations/diff-at-old-node-hides-deletions.md): A diff at an old node hid deletions
- [last-old-voter-cannot-be-replaced](operations/last-old-voter-cannot-be-replaced.md): Replacing the last old voter caused 30 elections
- [dashboard-misdescribes-sites](operations/dashboard-misdescribes-sites.md): The dashboard described sites and followers wrongly
- [cert-check-passes-old-follower-with-outdated-ca](operations/cert-check-passes-old-follower-with-outdated-ca.md): `cert check` passed a follower of 40c47cac with an outdated authority
- [site-that-cannot-send-blames-its-certificate](operations/site-that-cannot-send-blames-its-certificate.md): A site that could not send blamed only its certificate
- [digest-omits-lease-ids](operations/digest-omits-lease-ids.md): The digest of `verify` omitted lease IDs
- [piped-token-is-read-twice](operations/piped-token-is-read-twice.md): A follower on a small host could not take its token from a pipe

## Tests

- [damage-test-races-expiry-scan](tests/damage-test-races-expiry-scan.md): The test of a damaged store could pass without the check that it tests
- [error-injection-hangs-on-signal](tests/error-injection-hangs-on-signal.md): A test of disk errors could hang
- [leaf-test-fails-on-other-seeds](tests/leaf-test-fails-on-other-seeds.md): The test of a leaf's feeders failed on other seeds
- [mtu-test-fails-by-chance](tests/mtu-test-fails-by-chance.md): A test of random loss failed by chance
- [runner-test-sends-before-handler](tests/runner-test-sends-before-handler.md): A test sent its only message before the voter listened
- [slow-reader-test-sees-its-own-waiter](tests/slow-reader-test-sees-its-own-waiter.md): A test of slow readers took its own set-up for a waiting watch
- [tests-share-default-transport](tests/tests-share-default-transport.md): A test's HTTP request failed when another test closed its server
- [expiry-scenario-relies-on-chance](tests/expiry-scenario-relies-on-chance.md): The scenario `expiry` left its first leader to chance
