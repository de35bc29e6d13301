# Journal

Each entry records one design decision or measurement: the problem, the options with their numbers, and what failed. An entry describes
the code of its time. The [design pages](../docs/design/architecture.md) describe today's. `experiments/` has the programs that the
entries cite, and `reports/` the full output of their runs.

## Measurements of the whole system

- [benchmark-method](benchmark-method.md): Measuring publish-to-fleet latency from outside
- [slow-host-benchmark](slow-host-benchmark.md): Making a slow host repeatable, and explaining the tail
- [peers-and-loss](peers-and-loss.md): Elections at 20% loss, and latency against etcd, NATS and Valkey
- [baseline](baseline.md): The first commit at which the main job passed on real processes
- [baseline-comparison](baseline-comparison.md): A later commit against that baseline
- [release-comparison](release-comparison.md): The first release against that baseline
- [release-3-comparison](release-3-comparison.md): The third release against both earlier ones and a baseline
- [release-3-second-comparison](release-3-second-comparison.md): Its final commit against the first release, the first baseline and 08c27fa
- [correctness-cost](correctness-cost.md): What the bug fixes since the third release cost
- [full-fleet](full-fleet.md): The first runs on 1,014 nodes
- [full-fleet-second-run](full-fleet-second-run.md): The second run on a full fleet, with 901 replicas
- [full-fleet-third-run](full-fleet-third-run.md): The first full run that passed, and the hosts that set its tail
- [small-hosts](small-hosts.md): Store, relay, admission and catch-up together on 67 small hosts
- [latency-budget](latency-budget.md): Where the time goes from a write to the last replica
- [ten-times-the-data](ten-times-the-data.md): One voter and one replica with 40 million keys
- [benchmark-profiles](benchmark-profiles.md): Benchmark profiles with followers and large data
- [live-path](live-path.md): Where a commit's time and a replica's core go on one-core hosts
- [dense-fleet](dense-fleet.md): 10,800 servers, and where their time goes

## Consensus and voters

- [consensus-elections](consensus-elections.md): Election timing: a short write gap, and no election under loss
- [early-commit](early-commit.md): Followers detect commits themselves
- [commit-stalls](commit-stalls.md): Why commits stalled without an election
- [voter-recovery](voter-recovery.md): The first witness file, which lost writes
- [voter-recovery-invariant](voter-recovery-invariant.md): The witness that replaced it, and its invariant
- [promotion-commit](promotion-commit.md): Electing after a member change whose commit only the lost leader knew of
- [founding](founding.md): Founding a cluster as an explicit step, and keeping the last copy
- [voter-leads](voter-leads.md): Three leads about voters that led to no change
- [moved-voters](moved-voters.md): Voters that get new addresses

## The leader's write path

- [forwarding](forwarding.md): One search for the leader, shared by all waiting requests
- [leader-evaluation](leader-evaluation.md): Evaluating conditions and guards at the leader; partly replaced by the next two
- [leader-backlog](leader-backlog.md): A leader whose work does not grow with its backlog
- [large-transaction-locks](large-transaction-locks.md): Large transactions on a prefix that others write
- [large-operations](large-operations.md): `apply` and `rollback` of a million keys
- [replace-prefix](replace-prefix.md): Publishing a whole prefix while logging only the difference
- [checking-proposals](checking-proposals.md): The leader checks each block before it proposes it
- [request-id-scope](request-id-scope.md): Request IDs belong to a token
- [two-clocks](two-clocks.md): Elapsed time and wall time, in place of one slewed time with clock steps
- [write-throughput](write-throughput.md): Durable writes per second against etcd
- [leader-decides-publications](leader-decides-publications.md): The leader decides an apply or a rollback
- [rollouts-at-the-leader](rollouts-at-the-leader.md): Rollouts and overrides at the leader
- [large-publications](large-publications.md): Large publications inside the log
- [publication-head](publication-head.md): The time before a publication's first fragment
- [bodies](bodies.md): Large transactions beside the log

## Admission

- [overload](overload.md): Refusing an overload at its source
- [staging-pace](staging-pace.md): A fixed pace for large transactions
- [admission-feedback](admission-feedback.md): Limits that follow the fleet's lag
- [admission-floor](admission-floor.md): The rated load as the floor
- [admission-spare-cpu](admission-spare-cpu.md): Pacing by spare CPU, and blocks that lag does not split
- [admission-window](admission-window.md): A window instead of rate limits
- [refusal-pacing](refusal-pacing.md): Refusals that fill the leader's CPU

## Gossip

- [overlay](overlay.md): The push tree, since replaced
- [overlay-faults](overlay-faults.md): That tree under faults and bursts
- [shard-relay](shard-relay.md): One hop inside a region, by relaying coded shards
- [leaves](leaves.md): A slow host takes the log from two peers, and relays nothing
- [saturated-host](saturated-host.md): Scheduling and compression that did not shorten the tail, and a timeout that never expired
- [block-interval](block-interval.md): Longer blocks while a site is short of CPU
- [membership](membership.md): memberlist, with rejoining and a table filter
- [control-plane-cost](control-plane-cost.md): What a large roster costs each node
- [staleness](staleness.md): A bound on staleness that is never too low
- [replica-cpu](replica-cpu.md): A replica's CPU at the reference write load
- [replica-wake-ups](replica-wake-ups.md): Halving a replica's wake-ups
- [link-rate](link-rate.md): Measuring the rate of a full link

## Transport

- [transport-sessions](transport-sessions.md): Sessions and reliable messages over UDP
- [transport-bulk](transport-bulk.md): Bulk transfer under loss
- [packet-size](packet-size.md): Packet size, and the cost of a bulk byte
- [peer-addresses](peer-addresses.md): Which address a node binds
- [tunnels](tunnels.md): Calls from a site that reaches no voter

## Catch-up

- [catch-up-transfer](catch-up-transfer.md): What to send, and how fast
- [catch-up-mass-rejoin](catch-up-mass-rejoin.md): Spreading the downloads of 300 replicas
- [catch-up-one-core](catch-up-one-core.md): Downloads on one-core hosts
- [catch-up-differences](catch-up-differences.md): Differences, disk space and the sources' reads
- [catch-up-spare-capacity](catch-up-spare-capacity.md): Serving with spare capacity
- [catch-up-without-estimates](catch-up-without-estimates.md): A receiver that does nothing else
- [followers](followers.md): One stream from an upstream, and when to leave it
- [scoped-followers](scoped-followers.md): A scoped follower keeps the cluster's positions
- [server-registry](server-registry.md): How checks find every follower, without a commit
- [gather-tree](gather-tree.md): Gathering reports through the voters
- [follower-cpu](follower-cpu.md): A follower's CPU for each block
- [short-outage](short-outage.md): A faster return after 20 s, which real hosts did not confirm
- [snapshot-read-latency](snapshot-read-latency.md): Read latency while serving a snapshot
- [lossy-follower-stream](lossy-follower-stream.md): A follower's stream under packet loss
- [cold-start](cold-start.md): A fleet in which every replica is empty

## Storage

- [store](store.md): The layout of chunks, log and views
- [store-reads-and-delta](store-reads-and-delta.md): The delta, and reads of a compressed store
- [value-codec](value-codec.md): Compressing values at rest
- [read-checksum](read-checksum.md): CRC-32C with carry-less multiplication
- [checkpoint-schedule](checkpoint-schedule.md): Checkpoints and the fleet's tail
- [incremental-checkpoints](incremental-checkpoints.md): Checkpoints that write what changed
- [snapshot-size](snapshot-size.md): What a smaller snapshot would cost in disk writes
- [apply-memory](apply-memory.md): What applying a block costs on a virtual machine
- [replica-allocation](replica-allocation.md): A replica's allocations, page faults and memory
- [background-priority](background-priority.md): Maintenance that yields the processor
- [leader-stalls](leader-stalls.md): The garbage collector and a transaction of a million keys
- [store-self-repair](store-self-repair.md): Repairing a full disk and failing checkpoints
- [upgrade-from-format-1](upgrade-from-format-1.md): Upgrading a deployment of the first release
- [format-3-switch](format-3-switch.md): Changing the log's format under a running fleet
- [site-states](site-states.md): Reading a site's state
- [panic-in-apply](panic-in-apply.md): A release that panics on one block
- [large-checkpoints](large-checkpoints.md): Checkpoints, restarts and imports at 30 GB
- [paging](paging.md): Reading a store that exceeds the memory
- [past-reads](past-reads.md): Which past states a node retains
- [verify-by-manifest](verify-by-manifest.md): Verifying by manifest and changes
- [backup-of-chunks](backup-of-chunks.md): A backup of stored chunks

## Client protocols

- [read-path](read-path.md): Reads beside Valkey and etcd
- [memory-limit](memory-limit.md): One memory limit
- [http-api](http-api.md): Large bodies, cursors and history over HTTP
- [scan-encoding](scan-encoding.md): A binary encoding for long scans
- [etcd-protocol](etcd-protocol.md): Transactions and watches of the etcd protocol
- [grpc-server](grpc-server.md): grpc-go in place of a gRPC server of our own
- [resp-server](resp-server.md): The Redis protocol's parser, I/O model and batched lookups
- [resp-writes](resp-writes.md): Redis writes in a pipeline
- [protocol-meanings](protocol-meanings.md): Redis types, misspelled addresses, future watches and client-side caching
- [stalled-watchers](stalled-watchers.md): Resuming watches, and clients that stop reading
- [client-memory](client-memory.md): One memory budget for all protocols
- [client-failover](client-failover.md): Leaving a stale endpoint
- [http-read-path](http-read-path.md): The HTTP read path

## Rule sets and rendered files

- [rule-set-input](rule-set-input.md): Reading a rule set's files
- [input-notation](input-notation.md): Storing entries so that they match; partly replaced by the next
- [key-types](key-types.md): Converting a key only if its type is declared
- [input-readers](input-readers.md): Readers that account for all of their input
- [declared-input-meaning](declared-input-meaning.md): An input's meaning is declared, or the input is refused
- [rule-set-publication](rule-set-publication.md): Publishing among other writers
- [temporary-blocks](temporary-blocks.md): Temporary blocks beside a rule set
- [migration-to-format-3](migration-to-format-3.md): Converting owners, deadlines and versions while the cluster serves
- [key-owners](key-owners.md): Who owns a key, and what may remove it
- [stored-rule-set-facts](stored-rule-set-facts.md): Storing the owner, the previous version and the last change; replaces the inference of key-owners
- [rule-set-speed](rule-set-speed.md): Speed of the rule-set commands
- [rule-set-check](rule-set-check.md): The memory and time of asking the guards
- [rendered-files](rendered-files.md): Files that give the same answers in nginx and HAProxy
- [proxy-fingerprint](proxy-fingerprint.md): Asking the proxy which rules it serves
- [unrenderable-entries](unrenderable-entries.md): One entry that a file cannot hold, without holding back the others
- [renderer-registration](renderer-registration.md): A renderer stays registered until it confirms
- [haproxy-runtime-map](haproxy-runtime-map.md): Changing HAProxy's map without a reload
- [nginx-lua-module](nginx-lua-module.md): Lookups in nginx without a round trip
- [rollout-driver](rollout-driver.md): Driving a rollout from the command line

## Operations and security

- [fleet-view](fleet-view.md): Polling every site on demand
- [on-call-view](on-call-view.md): What status and the dashboard show during a failure
- [operations](operations.md): Metrics, dashboard and packaging
- [audit](audit.md): The audit, and tokens that end
- [local-access](local-access.md): Reads without a token on loopback
- [authority-rotation](authority-rotation.md): Rotating the certificate authority
- [restore](restore.md): Restoring into a new history
- [restore-revocations](restore-revocations.md): Revocations across a restore
- [handover](handover.md): Handing over to a new program
- [reachability](reachability.md): Deciding whether a site is cut off

## Testing

- [fault-testing](fault-testing.md): Black-box fault tests on real processes
- [simulator](simulator.md): Simulating the whole cluster from a seed
- [tests-that-can-fail](tests-that-can-fail.md): Seeded bugs that the tests must catch
- [fault-test-audit](fault-test-audit.md): Whether each changed fault test is as strict
- [final-fault-check](final-fault-check.md): The fault suite before the first release
- [release-fault-check](release-fault-check.md): The same after that release's speed changes
- [release-3-fault-check](release-3-fault-check.md): The same before the third release, with upgrades, real power loss and a fault in promotions
- [release-3-second-fault-check](release-3-second-fault-check.md): The same after the last fixes, with scenarios for member changes, catalogs and pausing leaves
- [promise-check](promise-check.md): Checking the promises after the second release's rewrite
- [impossible-cases](impossible-cases.md): Faults that no implementation can mask
- [site-state-checker](site-state-checker.md): Checking that an index and a site name one state

## Structure of the code

- [design-review](design-review.md): Reading the path of one write across the packages
- [speed-changes-review](speed-changes-review.md): Review of the speed changes
- [library-use](library-use.md): Checking the use of libraries and system calls
- [layout](layout.md): A directory tree that follows the data
- [product-size](product-size.md): What made the product smaller, and what did not

## Bugs

Each entry says who found the bug, how it showed, its cause, its fix and its test.

- [alarm-advises-deleting-retained-writes](bug-alarm-advises-deleting-retained-writes.md): An alarm's advice would have destroyed retained lost writes
- [apply-deletes-just-added-key](bug-apply-deletes-just-added-key.md): `apply` deleted a permanent key that was put just before its commit
- [audit-hides-change-of-long-guard-rule](bug-audit-hides-change-of-long-guard-rule.md): The audit showed no change for a long guard rule
- [audit-misses-rule-set-deletion](bug-audit-misses-rule-set-deletion.md): The audit missed the deletion of a rule set beside a temporary block
- [audit-prefix-matches-shorter-keys](bug-audit-prefix-matches-shorter-keys.md): `audit --prefix` listed overrides of shorter keys
- [background-check-moves-client-beyond-its-timeout](bug-background-check-moves-client-beyond-its-timeout.md): A Go client stayed at an endpoint beyond its timeout
- [background-tab-title-is-late](bug-background-tab-title-is-late.md): The title of a dashboard in a background tab was 20 s late
- [batches-take-staging-reserve](bug-batches-take-staging-reserve.md): Batches on a versioned prefix took the reserved rate of a rule set
- [binary-prefix-of-policy](bug-binary-prefix-of-policy.md): A freeze of a prefix that is not UTF-8 froze other keys
- [bulk-overshoot-delays-live-log](bug-bulk-overshoot-delays-live-log.md): A download on a slow link sometimes delayed the live log by over 50 ms
- [burst-simulation-exceeds-promise](bug-burst-simulation-exceeds-promise.md): The burst simulations passed 3 s on some seeds
- [busy-sites-hide-awaited-site](bug-busy-sites-hide-awaited-site.md): Other busy sites ended a vouched leader's wait for the one with newer writes
- [callers-share-cursors-and-copy-values](bug-callers-share-cursors-and-copy-values.md): One caller could expire another's Redis cursors, and each stalled watch held its own copy of a value
- [catalog-link-error-blocks-repair](bug-catalog-link-error-blocks-repair.md): A catalog that could not be linked blocked a repair
- [catch-up-misses-added-voter](bug-catch-up-misses-added-voter.md): Catch-up did not ask a voter that was added during the node's absence
- [catch-up-never-ends](bug-catch-up-never-ends.md): A catch-up never ended on a link with a quarter to spare
- [certificate-beyond-head-panics](bug-certificate-beyond-head-panics.md): A peer's poll crashed a node with a damaged manifest and log
- [chunk-repair-waits-without-source](bug-chunk-repair-waits-without-source.md): A damaged node waited 10 s for chunks that no peer had
- [clock-steps-count-only-for-expiry](bug-clock-steps-count-only-for-expiry.md): A rollback, `EXPIRE GT` and a vouch ignored clock steps
- [cluster-time-follows-forward-step-slowly](bug-cluster-time-follows-forward-step-slowly.md): The cluster's time follows a forward step of the clocks slowly
- [cluster-time-lags-after-catch-up-and-outage](bug-cluster-time-lags-after-catch-up-and-outage.md): The cluster's time can lag if the other voters stop while one catches up
- [collapsed-uplink-holds-probes](bug-collapsed-uplink-holds-probes.md): An uplink that collapses into a deep queue makes its site stale once (open)
- [command-ignores-signals-at-named-pipe](bug-command-ignores-signals-at-named-pipe.md): A command that read a named pipe ignored SIGINT and SIGTERM
- [condition-limit](bug-condition-limit.md): Transactions within the limit of conditions were too large
- [condition-on-lost-index](bug-condition-on-lost-index.md): A condition on a lost index passed after a restore
- [conditions-lock-read-only-keys](bug-conditions-lock-read-only-keys.md): Conditions blocked writes to a prefix that their token could only read
- [connections-exhaust-descriptors](bug-connections-exhaust-descriptors.md): Idle client connections took every file descriptor
- [container-has-no-tmp](bug-container-has-no-tmp.md): `restore --overwrite` could not run in the container
- [coredns-waits-in-cache-mode](bug-coredns-waits-in-cache-mode.md): CoreDNS waited for the leader at every query
- [correlated-loss-delays-site](bug-correlated-loss-delays-site.md): Heavy loss in bursts can delay a site beside a large log
- [corrupt-catalog-hides-read-error-from-vouch](bug-corrupt-catalog-hides-read-error-from-vouch.md): Other damage hid a read error from a vouched voter
- [crash-after-election-delays-expiry](bug-crash-after-election-delays-expiry.md): A crash just after an election added the outage to every `ttl`
- [crash-restores-old-estimate](bug-crash-restores-old-estimate.md): A crash after a catch-up brought back the old estimate of staleness
- [cut-off-peer-makes-restarted-site-ready](bug-cut-off-peer-makes-restarted-site-ready.md): A cut-off peer made a restarted site ready
- [cut-off-slow-site-accepts-expired-token](bug-cut-off-slow-site-accepts-expired-token.md): A cut-off site with a slow clock accepted an expired token
- [cut-off-voter-silences-site-alerts](bug-cut-off-voter-silences-site-alerts.md): A cut-off voter silenced a site's alerts
- [damage-test-races-expiry-scan](bug-damage-test-races-expiry-scan.md): The test of a damaged store could pass without the check that it tests
- [damaged-staging-reported-as-divergence](bug-damaged-staging-reported-as-divergence.md): A damaged chunk was reported as a divergence
- [deferred-writes-pay-floor-twice](bug-deferred-writes-pay-floor-twice.md): Writes that waited for a lock paid the floor twice
- [delayed-administrative-request](bug-delayed-administrative-request.md): A resumed node executed an old administrative request
- [delayed-response-undoes-vouch](bug-delayed-response-undoes-vouch.md): A delayed Raft response undid a vouch
- [delete-beside-unchanged-replacement](bug-delete-beside-unchanged-replacement.md): A delete beside an unchanged `replace_prefix` was skipped
- [delete-leaves-other-spelling](bug-delete-leaves-other-spelling.md): `del` of an address left it blocked as a /32
- [deleted-shared-file-goes-back](bug-deleted-shared-file-goes-back.md): A deleted shared file could go back to an older index
- [diff-too-large](bug-diff-too-large.md): `diff` failed with `too_large` where `apply` succeeded
- [directory-sync-is-not-repeated](bug-directory-sync-is-not-repeated.md): A failed sync of a new directory was not repeated
- [disk-error-stops-starting-node](bug-disk-error-stops-starting-node.md): A read error or a full disk stopped a starting node
- [disk-faults-that-still-needed-a-restart](bug-disk-faults-that-still-needed-a-restart.md): Four disk faults still needed a restart
- [distant-site-gets-no-session](bug-distant-site-gets-no-session.md): From a round trip of 1.5 s, a starting site got no session
- [diverged-embedded-replica-keeps-running](bug-diverged-embedded-replica-keeps-running.md): An embedded replica that had diverged never closed `Done()`
- [diverged-site-supplies-others](bug-diverged-site-supplies-others.md): An emptied site downloaded the lost side of a fork again
- [dns-outage-makes-voters-unreachable](bug-dns-outage-makes-voters-unreachable.md): While DNS failed, the fleet's checks reported healthy voters as unreachable
- [earlier-vouch-disturbs-restore](bug-earlier-vouch-disturbs-restore.md): An earlier vouch kept restored voters from forming a cluster
- [embedded-bytes-fault-or-change](bug-embedded-bytes-fault-or-change.md): An embedding program panicked on a full disk, and could read a damaged value
- [embedded-replicas-upgraded-last](bug-embedded-replicas-upgraded-last.md): The upgrade's steps rebuilt embedded replicas after the voters
- [empty-first-apply-leaves-no-mark](bug-empty-first-apply-leaves-no-mark.md): An empty first `apply` did not create its rule set
- [empty-keys-memory](bug-empty-keys-memory.md): Reads of many empty keys exhausted a replica's memory
- [empty-learner-is-promoted](bug-empty-learner-is-promoted.md): A learner without data was promoted when another voter rejoined
- [error-injection-hangs-on-signal](bug-error-injection-hangs-on-signal.md): A test of disk errors could hang
- [estimate-of-replaced-state](bug-estimate-of-replaced-state.md): A site that caught up from cut-off sites kept the estimate of its old state
- [etcd-calls-without-token-keep-clients-out](bug-etcd-calls-without-token-keep-clients-out.md): Unfinished etcd calls without a token kept other clients out
- [etcd-client-loops-on-large-revision](bug-etcd-client-loops-on-large-revision.md): An etcd client with a 4 MiB limit loops on a larger revision
- [etcd-gateway-txn-takes-six-times-its-charge](bug-etcd-gateway-txn-takes-six-times-its-charge.md): A `Txn` at the JSON gateway took six times its charge
- [etcd-health-connections-stay-busy](bug-etcd-health-connections-stay-busy.md): Idle health checks on the etcd port held their descriptors for 15 s
- [etcd-overlapping-range-deletes-get-no-response](bug-etcd-overlapping-range-deletes-get-no-response.md): An etcd `Txn` of many overlapping range deletes got no response
- [etcd-put-before-local-apply](bug-etcd-put-before-local-apply.md): An etcd put was acknowledged, and then read back old
- [etcd-reads-wait-for-each-other](bug-etcd-reads-wait-for-each-other.md): Concurrent etcd reads of a large prefix waited for each other
- [etcd-require-leader-ignored](bug-etcd-require-leader-ignored.md): An etcd watch that required a leader stayed silent
- [etcd-sort-by-value-exhausts-memory](bug-etcd-sort-by-value-exhausts-memory.md): An etcd range that sorts keys by value ended the node
- [etcd-success-without-write](bug-etcd-success-without-write.md): An etcd transaction reported a put that was never committed
- [etcd-watch-at-current-revision](bug-etcd-watch-at-current-revision.md): An etcd watch at the current revision is canceled as compacted (open)
- [etcd-watch-resumes-in-rebuilt-cluster](bug-etcd-watch-resumes-in-rebuilt-cluster.md): An etcd watch resumes in a rebuilt cluster that has passed its revision
- [expiry-bypasses-admission](bug-expiry-bypasses-admission.md): The expiry of many keys made a site stale
- [expiry-late-under-write-limits](bug-expiry-late-under-write-limits.md): Keys expired ever later while writes were limited
- [expiry-restarts-whole-prefix-publication](bug-expiry-restarts-whole-prefix-publication.md): One expiry restarted a publication that replaces every key, and delayed all temporary blocks
- [failed-fsync-deletes-live-chunk](bug-failed-fsync-deletes-live-chunk.md): A failed fsync deleted a chunk of the current checkpoint
- [failed-site-lookup-is-cached](bug-failed-site-lookup-is-cached.md): A failed lookup of a site's name was cached for an hour
- [fast-watches-are-disconnected](bug-fast-watches-are-disconnected.md): Watches that read at full speed were disconnected
- [first-leader-clock-sets-cluster-time](bug-first-leader-clock-sets-cluster-time.md): The first leader's clock alone set a new cluster's time
- [first-leader-retires-its-only-follower](bug-first-leader-retires-its-only-follower.md): After a restore, the first leader could retire the only voter that acknowledged its log
- [first-nested-apply-deletes-added-key](bug-first-nested-apply-deletes-added-key.md): The first nested `apply` deleted an added key without asking
- [first-nested-apply-keeps-feed-keys](bug-first-nested-apply-keeps-feed-keys.md): The first nested `apply` kept the outer feed's keys
- [first-status-blames-sites](bug-first-status-blames-sites.md): A first `status` on a loaded node called healthy sites unreachable
- [flood-breaks-freshness](bug-flood-breaks-freshness.md): A flood of writes left a connected site more than 3 s behind
- [flood-delays-pausing-site](bug-flood-delays-pausing-site.md): A flood delayed a site that kept pausing and had a narrow link
- [floor-outruns-lag-reports](bug-floor-outruns-lag-reports.md): A long transaction of incompressible versioned values delayed a site with a narrow link
- [floor-refused-on-versioned-prefix](bug-floor-refused-on-versioned-prefix.md): The floor was refused on a versioned prefix
- [forbidden-key-in-large-read](bug-forbidden-key-in-large-read.md): A forbidden key late in a large read broke the connection
- [fork-beyond-the-log](bug-fork-beyond-the-log.md): Without a common block, a node could not tell whether it held lost writes
- [forwarding-nodes-overload-leader](bug-forwarding-nodes-overload-leader.md): Many forwarding nodes could overload a leader that refused their writes
- [founder-that-stops-before-election-is-listed](bug-founder-that-stops-before-election-is-listed.md): A founder that crashes just before the first election stays listed (open)
- [freeze-of-empty-prefix-blocks-rollback](bug-freeze-of-empty-prefix-blocks-rollback.md): A freeze of an empty prefix refused an outer rollback
- [full-clock-table](bug-full-clock-table.md): After 32 voter starts, a current site reported up to a minute of staleness
- [full-disk-deletes-unread-store](bug-full-disk-deletes-unread-store.md): A full disk deleted a store that a read error hid
- [full-link-withdraws-lag-report](bug-full-link-withdraws-lag-report.md): A site with a full link stopped reporting its lag
- [full-read-budget-breaks-pages](bug-full-read-budget-breaks-pages.md): A full read budget refused a Redis write, and broke a scan in mid-page
- [gateway-ignores-require-leader](bug-gateway-ignores-require-leader.md): etcd's JSON gateway ignored require-leader
- [gateway-splits-message](bug-gateway-splits-message.md): A watch of etcd3gw went silent at a message over 2 KiB
- [go-client-aborts-queued-upload](bug-go-client-aborts-queued-upload.md): The Go client aborted an upload behind a deep queue
- [go-client-aborts-slow-download](bug-go-client-aborts-slow-download.md): The Go client aborted a response that was still arriving
- [go-client-canceled-writes-stay-at-hung-endpoint](bug-go-client-canceled-writes-stay-at-hung-endpoint.md): After one late write, a Go client's canceled writes never left a hung endpoint
- [go-client-changes-binary-prefix](bug-go-client-changes-binary-prefix.md): The Go client changed a prefix that is not UTF-8
- [go-client-discards-answer-of-cut-off-site](bug-go-client-discards-answer-of-cut-off-site.md): At a cut-off site, a Go client's short reads failed although the replica answered
- [go-client-get-keeps-expiry-of-failed-attempt](bug-go-client-get-keeps-expiry-of-failed-attempt.md): The Go client's `Get` returned the expiry of a failed attempt
- [go-client-hides-lost-index](bug-go-client-hides-lost-index.md): After a restore, the Go client hid a lost index and forgot a valid one
- [go-client-index-zero-drops-min-index](bug-go-client-index-zero-drops-min-index.md): The Go client's `WithIndex(0)` dropped the minimum index
- [go-client-leaves-local-site](bug-go-client-leaves-local-site.md): One late write moved a Go client's reads off a healthy site
- [go-client-misses-rebuild-after-only-writes](bug-go-client-misses-rebuild-after-only-writes.md): A Go client that had only written did not notice a rebuilt cluster
- [go-client-reads-backward](bug-go-client-reads-backward.md): The Go client read backward after `GetHistory`
- [go-client-short-deadline](bug-go-client-short-deadline.md): A Go client with short deadlines never left a hung endpoint
- [go-client-short-deadline-misses-rebuild](bug-go-client-short-deadline-misses-rebuild.md): A Go client with short deadlines never noticed a rebuilt cluster
- [go-client-stale-guard-refusal](bug-go-client-stale-guard-refusal.md): `CheckRuleSet` returned a stale endpoint's refusal
- [go-client-stays-at-endpoint-beyond-its-deadline](bug-go-client-stays-at-endpoint-beyond-its-deadline.md): A Go client moved to an endpoint that could not answer within its deadline
- [go-client-stays-at-stale-site](bug-go-client-stays-at-stale-site.md): A Go client with short deadlines never left a stale site
- [go-redis-repeats-pipeline](bug-go-redis-repeats-pipeline.md): go-redis applied a write four times, and reported that it failed
- [grown-state-never-replaces-old-one](bug-grown-state-never-replaces-old-one.md): A site stayed stale although the new state fitted on its disk
- [guard-counts-across-rule-sets](bug-guard-counts-across-rule-sets.md): A nested rule set diluted a guard, and an expiry passed a guard on another prefix
- [guard-refusal-locks-prefix](bug-guard-refusal-locks-prefix.md): A percentage guard's repeated refusals locked a large prefix
- [guard-reveals-key-count](bug-guard-reveals-key-count.md): A narrow token can estimate the number of keys under a wider guard
- [guard-set-drops-concurrent-rule](bug-guard-set-drops-concurrent-rule.md): `guard set` dropped a rule that was set while it ran
- [haproxy-map-rewrites-networks](bug-haproxy-map-rewrites-networks.md): `haproxy-map` changed its keys if every one was a network
- [headerless-table-splits-at-wrong-separator](bug-headerless-table-splits-at-wrong-separator.md): A table without a header was split inside its keys
- [help-retries-full-output](bug-help-retries-full-output.md): `--help` into a full disk never ended
- [history-page-skips-commits](bug-history-page-skips-commits.md): A page of history skipped commits at a lagging node
- [history-wrong-keys-and-counts](bug-history-wrong-keys-and-counts.md): History reported wrong keys, ranges, counts and tags
- [http-connection-limit-blocks-health-checks](bug-http-connection-limit-blocks-health-checks.md): Watches and idle connections filled the HTTP connection limit
- [hung-sequencer-keeps-leading](bug-hung-sequencer-keeps-leading.md): A leader whose sequencer had hung kept leading, unreported
- [idle-connections-block-new-ones](bug-idle-connections-block-new-ones.md): Idle connections blocked new ones at the descriptor limit and on the etcd port
- [if-unchanged-since-fails-beside-temporary-blocks](bug-if-unchanged-since-fails-beside-temporary-blocks.md): Temporary blocks can make `apply --if-unchanged-since` fail; fixed by stored-rule-set-facts
- [if-unchanged-since-passes-after-mark-and-unmark](bug-if-unchanged-since-passes-after-mark-and-unmark.md): `apply --if-unchanged-since` passed after a deletion under a temporary mark
- [if-unchanged-since-passes-after-unmark](bug-if-unchanged-since-passes-after-unmark.md): A conditional apply misses a deleted expiring key after an unmark; fixed by stored-rule-set-facts
- [import-moves-deadlines](bug-import-moves-deadlines.md): `import` moved `expires_at` by its host's clock error and by its wait
- [import-wait-needs-common-prefix](bug-import-wait-needs-common-prefix.md): `import --wait` failed for a token with two prefixes
- [input-changed-without-notice](bug-input-changed-without-notice.md): Input files were changed or skipped without a notice
- [input-changes-text-without-notice](bug-input-changes-text-without-notice.md): Invalid UTF-16, a mark in YAML and an exported deadline changed without notice
- [interrupted-removal-keeps-voter-trusted](bug-interrupted-removal-keeps-voter-trusted.md): An interrupted member removal left the voter trusted
- [keep-permanent-looks-ahead](bug-keep-permanent-looks-ahead.md): `keep_permanent` judged a put by later operations
- [keep-versions-expires-permanent-key](bug-keep-versions-expires-permanent-key.md): `keep_versions` let a transaction put a `ttl` on a rule set's permanent key
- [lag-reports-lost-without-voters](bug-lag-reports-lost-without-voters.md): A flood left a site behind because its lag reports did not reach the leader
- [lagging-site-cuts-staging-reserve](bug-lagging-site-cuts-staging-reserve.md): A lagging site took the reserved rate from large transactions
- [lagging-store-leads](bug-lagging-store-leads.md): A voter whose store lagged led, and writes stopped
- [large-blocks-slow-pulls](bug-large-blocks-slow-pulls.md): Blocks larger than the queue of a narrow link left that link half idle
- [large-etcd-reads-wait-beside-full-tier](bug-large-etcd-reads-wait-beside-full-tier.md): Two very large etcd reads can wait for each other (open)
- [large-pipeline-deadlock](bug-large-pipeline-deadlock.md): A large Redis pipeline deadlocked
- [large-redis-writes-wait-for-each-other](bug-large-redis-writes-wait-for-each-other.md): A few large Redis writes at once were refused at an idle node
- [late-founder-is-listed](bug-late-founder-is-listed.md): A founder that started late was listed before it could vote
- [late-retry-applies-write-twice](bug-late-retry-applies-write-twice.md): The Go client retried after its request ID had expired
- [leader-accepts-rollback-to-lost-index](bug-leader-accepts-rollback-to-lost-index.md): The leader did not check a rollback's target against the lost indexes
- [leader-behind-sites](bug-leader-behind-sites.md): A leader that was behind the sites acknowledged writes, and then lost them
- [leader-clock-drags-cluster-time](bug-leader-clock-drags-cluster-time.md): One leader with a wrong clock moved the cluster's time without bound
- [leader-gossip-port-blocked](bug-leader-gossip-port-blocked.md): One blocked port at the leader made every site stale
- [leaderless-member-list-hides-learners](bug-leaderless-member-list-hides-learners.md): Without a leader, the member list shows learners as voters
- [leaf-test-fails-on-other-seeds](bug-leaf-test-fails-on-other-seeds.md): The test of a leaf's feeders failed on other seeds
- [libreoffice-error-and-yaml-number-pass-silently](bug-libreoffice-error-and-yaml-number-pass-silently.md): LibreOffice's errors were stored, and nested numbers changed without a notice
- [long-round-trip-keeps-site-behind](bug-long-round-trip-keeps-site-behind.md): A site with a round trip of a second fell 20 s behind
- [lost-log-pages-need-restart](bug-lost-log-pages-need-restart.md): A failed fsync that lost its pages stopped a cluster until a restart
- [lost-member-add-stays-trusted](bug-lost-member-add-stays-trusted.md): A voter stays trusted after its addition is lost
- [lost-pulls-delay-distant-site](bug-lost-pulls-delay-distant-site.md): A flood delayed a distant site with a lossy, narrow link and a long queue
- [lost-revocations](bug-lost-revocations.md): A restore, a vouch or a downgrade revived revoked credentials
- [lost-rotation-changes-token-lifetime](bug-lost-rotation-changes-token-lifetime.md): After a lost rotation, the next one gave a permanent token an expiry
- [lost-rotation-response](bug-lost-rotation-response.md): A lost response to a rotation locked every administrator out
- [lost-state-revives-revoked-secret](bug-lost-state-revives-revoked-secret.md): Naming a lost state in a restore plan revived a revoked secret
- [maintenance-alerts-without-voters](bug-maintenance-alerts-without-voters.md): A site in maintenance alerted while every voter was down
- [manifest-read-error-deletes-newest-checkpoint](bug-manifest-read-error-deletes-newest-checkpoint.md): One read error on the newest manifest deleted its checkpoint
- [many-marks-slow-every-write](bug-many-marks-slow-every-write.md): Many version marks slowed every write
- [markdown-delimiter-is-stored](bug-markdown-delimiter-is-stored.md): A Markdown table saved as CSV stored its row of dashes
- [marked-prefix-forgets-added-keys](bug-marked-prefix-forgets-added-keys.md): A prefix that was only marked forgot its older added keys
- [max-staleness-blocks-backup](bug-max-staleness-blocks-backup.md): A site's `max-staleness` blocked the emergency backup
- [member-body-ignores-request-id](bug-member-body-ignores-request-id.md): `POST /v1/members` accepted and ignored `request_id` in its body
- [member-change-beside-second-release](bug-member-change-beside-second-release.md): Member changes were unsafe beside voters of the second release
- [member-change-counts-voters-that-cannot-acknowledge](bug-member-change-counts-voters-that-cannot-acknowledge.md): Member changes and status counted voters that could not acknowledge
- [min-index-zero-forgets-write](bug-min-index-zero-forgets-write.md): `EPILOG.MININDEX 0` made a Redis connection forget its last write
- [moved-rendered-file-is-not-reloaded](bug-moved-rendered-file-is-not-reloaded.md): A rendered file that was moved away and back was not reloaded
- [mtu-drop-delays-each-hop](bug-mtu-drop-delays-each-hop.md): After a silent drop of the MTU, each hop of a write found it in turn
- [mtu-test-fails-by-chance](bug-mtu-test-fails-by-chance.md): A test of random loss failed by chance
- [much-longer-route-delays-site](bug-much-longer-route-delays-site.md): A route that becomes much longer can delay its site
- [narrow-uplink-makes-relay-stale](bug-narrow-uplink-makes-relay-stale.md): A site with a narrow uplink fell behind for good
- [narrow-watches-read-whole-transaction](bug-narrow-watches-read-whole-transaction.md): After one large transaction, 1,000 narrow watches were 25 s behind
- [nested-marks-memory](bug-nested-marks-memory.md): Nested version marks exhausted the leader's memory
- [new-token-is-expired-after-clock-step](bug-new-token-is-expired-after-clock-step.md): After the clocks stepped forward, a new token was expired at once
- [nginx-blocks-cut-capture](bug-nginx-blocks-cut-capture.md): Rendered nginx blocks cut a capture at `$request_id`
- [nginx-blocks-lose-captures-in-cache-update](bug-nginx-blocks-lose-captures-in-cache-update.md): Rendered nginx blocks lost `$1` in a background cache update
- [nginx-geo-broadcast-network](bug-nginx-geo-broadcast-network.md): A bogon list stopped nginx from starting
- [nginx-map-ignores-case-by-default](bug-nginx-map-ignores-case-by-default.md): An nginx map ignored case by default
- [nginx-reload-accepts-respawned-worker](bug-nginx-reload-accepts-respawned-worker.md): nginx's reload script took a respawned worker for a reload
- [nginx-reload-succeeds-when-master-dies](bug-nginx-reload-succeeds-when-master-dies.md): nginx's reload script succeeded if the master died
- [null-prefix](bug-null-prefix.md): A null among a token's prefixes granted every key
- [old-blocks-set-cluster-time-back](bug-old-blocks-set-cluster-time-back.md): A restart of all nodes could leave the cluster's time behind by the whole outage
- [old-bound-replaces-newer-estimate](bug-old-bound-replaces-newer-estimate.md): A restarted site can take the age of an isolated voter
- [old-image-becomes-second-leader](bug-old-image-becomes-second-leader.md): An old machine image became a second leader
- [old-log-segment-discards-later-ones](bug-old-log-segment-discards-later-ones.md): A missing log segment that a checkpoint covered discarded all later ones
- [old-voter-ignores-guard-rules](bug-old-voter-ignores-guard-rules.md): A voter of the second release ignored the newer guard rules
- [older-snapshot-hides-retained-store](bug-older-snapshot-hides-retained-store.md): Voters did not return to their files after an older snapshot
- [one-token-fills-the-loop](bug-one-token-fills-the-loop.md): One token's expensive small writes made all other writes time out
- [one-token-takes-every-encoding-slot](bug-one-token-takes-every-encoding-slot.md): One token's resumed etcd watches of large revisions delayed another token's
- [overflow-raises-pace](bug-overflow-raises-pace.md): Overflow could raise the pace of a site's pulls
- [overlapping-range-watches-stall-every-watch](bug-overlapping-range-watches-stall-every-watch.md): 10,000 overlapping range watches silenced every watch of a node
- [overload-alert-ignores-redis](bug-overload-alert-ignores-redis.md): `EpilogOverloaded` never fired for writers that use the Redis protocol
- [overload-scenario-timeout](bug-overload-scenario-timeout.md): The overload scenario's timeout was raised after it failed
- [pacing-reads-running-evaluation](bug-pacing-reads-running-evaluation.md): The leader's pacing read an evaluation that was still running
- [partial-import-exits-7](bug-partial-import-exits-7.md): A partly written import exited with the code for "not applied"
- [partial-rollback-splits-rule-set](bug-partial-rollback-splits-rule-set.md): A rollback of part of a rule set split that part off
- [past-reads-after-range-deletes](bug-past-reads-after-range-deletes.md): A past read walked every later range deletion of each key
- [past-reads-exhaust-mappings](bug-past-reads-exhaust-mappings.md): Reads at a past index used up the memory mappings
- [percentage-guard-scans-temporary-keys](bug-percentage-guard-scans-temporary-keys.md): A percentage guard beside many temporary blocks allowed about 20 writes a second
- [pipeline-removes-permanent-block](bug-pipeline-removes-permanent-block.md): A Redis pipeline removed a permanent block
- [poll-trusts-claimed-name](bug-poll-trusts-claimed-name.md): A poll trusted the name that its responder claimed
- [power-loss-leaves-no-certified-checkpoint](bug-power-loss-leaves-no-certified-checkpoint.md): A power loss could leave a store without a certified checkpoint, and a vouch then waited for it
- [prefix-deletes-stall-watches](bug-prefix-deletes-stall-watches.md): Small prefix deletes stalled every watch of a node
- [previous-restores-renewed-bad-file](bug-previous-restores-renewed-bad-file.md): `--to previous` restored a bad file that had been applied twice
- [provisional-store-counted-as-durable](bug-provisional-store-counted-as-durable.md): A start deleted the writes that followed an unreadable manifest
- [provisional-store-overwrites-catalog](bug-provisional-store-overwrites-catalog.md): A provisional store overwrote the catalog of its kept files
- [proxies-match-other-keys](bug-proxies-match-other-keys.md): nginx and HAProxy matched keys that Epilog does not
- [pruning-rollback-does-not-ask](bug-pruning-rollback-does-not-ask.md): `rollback --prune` emptied a rule set without asking
- [pruning-rollback-keeps-bad-nested-value](bug-pruning-rollback-keeps-bad-nested-value.md): `rollback --prune` kept a bad expiring value in a nested rule set
- [publication-deletes-concurrent-blocks](bug-publication-deletes-concurrent-blocks.md): `apply` and `rollback` deleted temporary blocks that arrived while they ran
- [puts-of-restored-keys-time-out](bug-puts-of-restored-keys-time-out.md): Puts of keys that a large rollback restores can time out (open)
- [queued-jobs-starve-expiry](bug-queued-jobs-starve-expiry.md): No key of a prefix expired while small writes to it kept becoming jobs
- [raft-directory-sync-panics](bug-raft-directory-sync-panics.md): One failed sync of the Raft directory crashed a voter
- [raft-log-open-error-counts-as-damage](bug-raft-log-open-error-counts-as-damage.md): A lack of file descriptors at a start counted as damage to the Raft log
- [range-deletes-refuse-other-writes](bug-range-deletes-refuse-other-writes.md): Staged range deletes made the leader refuse other tokens' puts
- [rated-load-in-batches-refused](bug-rated-load-in-batches-refused.md): The rated load was refused when it came in large transactions
- [read-error-forgets-peers](bug-read-error-forgets-peers.md): A read error at the start made a node forget its peers
- [readded-voter-refused-by-outdated-node](bug-readded-voter-refused-by-outdated-node.md): A node that missed the return of a removed voter refused it for good
- [readded-voter-stays-revoked](bug-readded-voter-stays-revoked.md): A voter that was added again stayed revoked if the leader's clock was ahead
- [reader-changes-result-of-wait](bug-reader-changes-result-of-wait.md): A read-only token made another team's `--wait` pass
- [readmission-outlives-membership](bug-readmission-outlives-membership.md): A removed voter was accepted after a restore or a vouch had lost its return
- [reads-and-writes-share-cells](bug-reads-and-writes-share-cells.md): etcd reads took the memory of writes, and Redis writes that of reads
- [recreated-log-counts-unstarted-member](bug-recreated-log-counts-unstarted-member.md): A recreated Raft log counts a member that never ran, after a leader of an earlier release
- [recreated-log-ignores-vouched-learner](bug-recreated-log-ignores-vouched-learner.md): A vouch for a member without a Raft ID did not count
- [recreated-token-inherits-debt](bug-recreated-token-inherits-debt.md): A token that was created again could not write
- [redis-connection-fails-after-restore](bug-redis-connection-fails-after-restore.md): After a restore, a Redis connection failed every read
- [redis-exists-misses-set](bug-redis-exists-misses-set.md): `EXISTS` said that a set with members was absent
- [redis-expire-exhausts-memory](bug-redis-expire-exhausts-memory.md): `EXPIRE` of a large value ended the node
- [redis-expire-gt-uses-wall-clock](bug-redis-expire-gt-uses-wall-clock.md): `EXPIRE GT` shortened a block at a site with a fast clock
- [redis-lost-write-at-late-restore](bug-redis-lost-write-at-late-restore.md): A lost Redis write went unreported at a node that restored late
- [redis-pipeline-at-stale-site](bug-redis-pipeline-at-stale-site.md): At a stale site, one `DEL` failed the `SET`s of its pipeline
- [redis-pipeline-commits-after-client-left](bug-redis-pipeline-commits-after-client-left.md): One invalid command made a Redis pipeline commit long after its client had left
- [redis-pipeline-keeps-old-read-error](bug-redis-pipeline-keeps-old-read-error.md): A Redis pipeline kept getting `too_stale` from a site that was current again
- [redis-pipeline-limit-counts-executed-requests](bug-redis-pipeline-limit-counts-executed-requests.md): Executed requests counted toward the limit of a Redis pipeline
- [redis-pipeline-outlives-its-client](bug-redis-pipeline-outlives-its-client.md): A Redis pipeline of slow commands outlived its client
- [redis-pool-misses-write-after-start](bug-redis-pool-misses-write-after-start.md): Just after a start, another Redis connection missed an acknowledged write
- [redis-read-ahead-keeps-expired-deadline](bug-redis-read-ahead-keeps-expired-deadline.md): A streaming Redis pipeline hung 30 s after one large request
- [redis-send-buffers](bug-redis-send-buffers.md): The kernel's send buffers of Redis connections were outside the memory budget
- [redis-write-hides-lost-write](bug-redis-write-hides-lost-write.md): A Redis write hid the loss of an earlier one
- [redis-writes-fail-only-in-pipeline](bug-redis-writes-fail-only-in-pipeline.md): At a stale site, some Redis writes failed only in a pipeline
- [refused-job-keeps-staging](bug-refused-job-keeps-staging.md): A large transaction that was refused for memory could crash the leader
- [relayed-changes-fail-at-old-leader](bug-relayed-changes-fail-at-old-leader.md): During an upgrade, token changes failed at a site that reached the old leader through an upgraded voter
- [removed-directory-stops-applying](bug-removed-directory-stops-applying.md): A node applied nothing after its log's directory was removed
- [render-mixes-two-clusters](bug-render-mixes-two-clusters.md): A rendered file mixed two clusters
- [render-never-reloads-after-once](bug-render-never-reloads-after-once.md): A proxy kept its old rules after `render --once`
- [render-omits-network-and-wait-passes](bug-render-omits-network-and-wait-passes.md): `--wait` passed although a rendered file lacked a network
- [render-once-reloads-at-every-run](bug-render-once-reloads-at-every-run.md): `render --once` reloaded at every run if its reload set the file's group
- [render-output-through-link-parent-writes-other-file](bug-render-output-through-link-parent-writes-other-file.md): `--output LINK/../FILE` rendered another file
- [render-skips-reload-of-restored-file](bug-render-skips-reload-of-restored-file.md): `render` confirmed without a reload once another program had restored its file
- [render-start-hangs-on-stale-pid-file](bug-render-start-hangs-on-stale-pid-file.md): The reload at `render`'s start hung on a stale PID file
- [render-stays-at-paused-endpoint](bug-render-stays-at-paused-endpoint.md): `render` took 8 s to leave a paused endpoint
- [renderer-lost-with-data-directory](bug-renderer-lost-with-data-directory.md): `--wait` passed with a dead `render` after its node lost its data
- [renderers-share-a-name](bug-renderers-share-a-name.md): A live `render` hid a dead one with the same host name and path
- [repeated-guard-set-blocks-rollback](bug-repeated-guard-set-blocks-rollback.md): Repeating `guard set` made the guard refuse a rollback
- [repeated-halving-passes-guard](bug-repeated-halving-passes-guard.md): Repeated halving of a `ttl` emptied a guarded feed
- [repeated-rollback-goes-too-far](bug-repeated-rollback-goes-too-far.md): A rollback that was repeated after an unknown outcome went back twice
- [repeated-site-add-erases-labels](bug-repeated-site-add-erases-labels.md): A repeated `site add` erased labels in a bundle
- [replaced-voter-rejoins-with-revoked-key](bug-replaced-voter-rejoins-with-revoked-key.md): A replaced voter rejoined with its revoked key
- [responses-overflow-short-queue](bug-responses-overflow-short-queue.md): Pulls recovered too slowly on a narrow link with a short or long queue
- [restart-during-dns-outage-loses-voters](bug-restart-during-dns-outage-loses-voters.md): A node that restarted while DNS failed refused every write
- [restart-forgets-failed-fsync](bug-restart-forgets-failed-fsync.md): A restart forgot a failed fsync, and a later power loss destroyed acknowledged writes
- [restarted-staging-locks-prefix](bug-restarted-staging-locks-prefix.md): One put made a large publication stage everything again under its lock
- [restore-beside-unreachable-majority](bug-restore-beside-unreachable-majority.md): A restore took silence for a stopped cluster
- [restore-forgets-removed-voter-address](bug-restore-forgets-removed-voter-address.md): After a restore, an old image of a removed voter became a second leader
- [restore-keeps-dropped-voters-trusted](bug-restore-keeps-dropped-voters-trusted.md): Voters that a restore left out stayed trusted
- [restore-misses-leader-of-later-voters](bug-restore-misses-leader-of-later-voters.md): `restore` asked nothing beside a leader whose voters had joined after the backup
- [restore-plan-ignores-lost-endpoint](bug-restore-plan-ignores-lost-endpoint.md): `restore plan` ignored a named site of a lost history
- [restore-repeats-history](bug-restore-repeats-history.md): A restore could repeat a history, or start below one
- [restore-replaces-running-witness](bug-restore-replaces-running-witness.md): `restore` into another directory replaced a running voter's witness
- [restore-revokes-rotated-token](bug-restore-revokes-rotated-token.md): A restore revoked a token that had only been rotated
- [restore-skips-unresolved-voters](bug-restore-skips-unresolved-voters.md): While DNS failed, `restore` did not notice that the old cluster had a leader
- [restored-keys-get-largest-delay-of-rollback](bug-restored-keys-get-largest-delay-of-rollback.md): Each restored key counted as expiring earlier by the rollback's largest delay
- [restored-voter-founds-empty-cluster](bug-restored-voter-founds-empty-cluster.md): A restored voter with an unreadable store founded an empty cluster
- [resumed-etcd-watches-stall-live-ones](bug-resumed-etcd-watches-stall-live-ones.md): Resumed etcd watches made another token's live watch late
- [resumed-watches-exhaust-memory](bug-resumed-watches-exhaust-memory.md): Watches that resumed at different indexes ran a node out of memory
- [resumed-watches-fall-behind](bug-resumed-watches-fall-behind.md): Watches that resumed before the last checkpoint never caught up
- [retired-site-enrolled-again](bug-retired-site-enrolled-again.md): The API could enrol a site that was retired for good
- [returning-log-deadlocks-vouch](bug-returning-log-deadlocks-vouch.md): A log that returned during a vouch blocked every election
- [revoke-all-raises-false-alarm](bug-revoke-all-raises-false-alarm.md): A restore that revoked every certificate raised a false alarm
- [revoked-join-token-hides-follower](bug-revoked-join-token-hides-follower.md): A check can miss a follower after its site's last join token is gone
- [revoked-token-keeps-streams-and-connection](bug-revoked-token-keeps-streams-and-connection.md): A revoked token kept etcd streams and a busy Redis connection
- [rollback-after-election-changes-owner](bug-rollback-after-election-changes-owner.md): After an election, a rollback gave a feed's keys to another owner
- [rollback-after-election-keeps-bad-feed](bug-rollback-after-election-keeps-bad-feed.md): After an election, a restored key differed from its file
- [rollback-beside-apply-deletes-keys](bug-rollback-beside-apply-deletes-keys.md): A rollback beside a feed's apply left 1 of 20,000 keys
- [rollback-commits-empty-edit](bug-rollback-commits-empty-edit.md): A rollback of an unmarked prefix can commit an empty edit
- [rollback-guesses-owners](bug-rollback-guesses-owners.md): A rollback over 200 applies gave a key the wrong owner
- [rollback-hides-emptied-rule-sets](bug-rollback-hides-emptied-rule-sets.md): A rollback of an unmarked parent left its rule sets empty, and said nothing
- [rollback-keeps-bad-feed-after-old-rollback](bug-rollback-keeps-bad-feed-after-old-rollback.md): `--to previous` kept a bad feed after a rollback by the third release's command
- [rollback-keeps-bad-feed-after-upgrade-outage](bug-rollback-keeps-bad-feed-after-upgrade-outage.md): `--to previous` kept a feed of the third release after a long clock step
- [rollback-livelocks-when-restored-keys-expire](bug-rollback-livelocks-when-restored-keys-expire.md): A rollback never committed if many restored keys expired beside another writer
- [rollback-misjudges-http-publications](bug-rollback-misjudges-http-publications.md): `--to previous` went back two versions, or refused, for publications over HTTP
- [rollback-misses-deletion-by-replace-prefix](bug-rollback-misses-deletion-by-replace-prefix.md): A rollback after an empty `replace_prefix` restored an older version
- [rollback-passes-deletion-of-second-release](bug-rollback-passes-deletion-of-second-release.md): A rollback could undo the edits before a deletion by the second release
- [rollback-passes-earlier-deletion](bug-rollback-passes-earlier-deletion.md): A rollback past a `del --prefix` of the third release undid the edits before it
- [rollback-passes-later-guard](bug-rollback-passes-later-guard.md): A rollback put a protected network back
- [rollback-previous-keeps-bad-feed-across-upgrade](bug-rollback-previous-keeps-bad-feed-across-upgrade.md): `--to previous` kept a bad feed that was renewed after an upgrade
- [rollback-previous-keeps-reapplied-bad-file](bug-rollback-previous-keeps-reapplied-bad-file.md): `--to previous` kept a bad file that was applied again over a manual fix
- [rollback-previous-skips-version](bug-rollback-previous-skips-version.md): `rollback --to previous` went back two versions
- [rollback-restores-expired-key](bug-rollback-restores-expired-key.md): A large rollback restored a key that had just expired
- [rollback-restores-wrong-blocks](bug-rollback-restores-wrong-blocks.md): Undoing `apply --prune` or `del --prefix` lost recent keys and revived a lifted block
- [rollback-stays-on-feed-with-mixed-delays](bug-rollback-stays-on-feed-with-mixed-delays.md): After a long outage, `--to previous` can stay on a restored feed; fixed by stored-rule-set-facts
- [rollback-takes-conditional-publication-for-repeat](bug-rollback-takes-conditional-publication-for-repeat.md): A rollback can take a program's conditional publication for a repeat; fixed by stored-rule-set-facts
- [rotated-secret-outlives-grace-after-restore](bug-rotated-secret-outlives-grace-after-restore.md): A rotated secret outlived its grace period at a site after a restore
- [rotation-excludes-catch-up-sources](bug-rotation-excludes-catch-up-sources.md): A site that caught up during a rotation of the authority refused reads for a minute
- [runner-test-sends-before-handler](bug-runner-test-sends-before-handler.md): A test sent its only message before the voter listened
- [schema-check-stall](bug-schema-check-stall.md): The schema check of one small value stopped all writes
- [schema-error-memory](bug-schema-error-memory.md): A value that failed its schema exhausted a node's memory
- [schema-exponent-crash](bug-schema-exponent-crash.md): One number crashed a majority of the voters
- [shared-disk-stall-causes-elections](bug-shared-disk-stall-causes-elections.md): A stall of every voter's disk caused elections
- [short-transaction-delays-site](bug-short-transaction-delays-site.md): A short incompressible transaction beside the rated load delayed a narrow site
- [shorter-log-confirms-lost-writes](bug-shorter-log-confirms-lost-writes.md): A node far ahead of the cluster's log served lost writes as current
- [single-batch-within-floor-is-refused](bug-single-batch-within-floor-is-refused.md): A single batch within the floor was refused while one site lagged
- [site-bans-peers-after-rotation](bug-site-bans-peers-after-rotation.md): A site that had missed a rotation of the authority ignored all its peers for 30 s
- [site-clock-sets-token-lifetimes](bug-site-clock-sets-token-lifetimes.md): The clock of the asked site set a token's lifetime for the whole cluster
- [site-keeps-pulling-from-slow-peer](bug-site-keeps-pulling-from-slow-peer.md): A site kept pulling from one slow peer
- [site-that-cannot-send-blames-the-fleet](bug-site-that-cannot-send-blames-the-fleet.md): A site that could not send called every other node unreachable
- [sites-delay-voters-at-the-only-source](bug-sites-delay-voters-at-the-only-source.md): After a vouch, lagging sites took the only source's bandwidth from the voters
- [slow-disks-split-every-vote](bug-slow-disks-split-every-vote.md): While every disk was slow, each election split its votes
- [slow-etcd-watches-block-other-tokens](bug-slow-etcd-watches-block-other-tokens.md): One token's slow etcd watches delayed those of other tokens
- [slow-link-blocks-writes-after-restart](bug-slow-link-blocks-writes-after-restart.md): With a round trip over 1 s, a restarted cluster never committed
- [slow-link-prevents-election](bug-slow-link-prevents-election.md): With a round trip over 600 ms, no leader ever committed
- [slow-reader-test-sees-its-own-waiter](bug-slow-reader-test-sees-its-own-waiter.md): A test of slow readers took its own set-up for a waiting watch
- [slow-readers-of-several-tokens-delay-a-watch](bug-slow-readers-of-several-tokens-delay-a-watch.md): Slow readers of several tokens can delay another token's etcd watch (open)
- [slow-recovery-after-full-link](bug-slow-recovery-after-full-link.md): A distant site can briefly pass 3 s after its link was full
- [slow-scans-keep-old-states](bug-slow-scans-keep-old-states.md): Slow scans kept old states in memory without limit
- [slow-transaction-expires-early](bug-slow-transaction-expires-early.md): A key of a slow transaction expired early while the clock slewed
- [slow-uploads-fill-budget](bug-slow-uploads-fill-budget.md): One token's slow uploads kept out the writes of all others
- [small-versioned-deletes-bypass-admission](bug-small-versioned-deletes-bypass-admission.md): Small deletes of large versioned values made a site stale
- [snapshot-deletes-unread-lost-writes](bug-snapshot-deletes-unread-lost-writes.md): A snapshot deleted lost writes that a read error had hidden
- [snapshot-that-does-not-fit-is-not-reported](bug-snapshot-that-does-not-fit-is-not-reported.md): A site on which no snapshot fitted reported no disk problem
- [source-offers-damaged-block](bug-source-offers-damaged-block.md): One damaged block at its only source kept a site from catching up
- [stalled-learner-inherits-retired-vote](bug-stalled-learner-inherits-retired-vote.md): A stalled learner kept a retired ID that raised the size of a majority
- [stalled-watches-outside-budget](bug-stalled-watches-outside-budget.md): Each stalled watch holds memory outside the budget (open)
- [start-exits-after-other-disk-errors](bug-start-exits-after-other-disk-errors.md): Some transient disk errors still ended a start
- [starved-leaf-pulls-too-little](bug-starved-leaf-pulls-too-little.md): A leaf on a starved host fell more than 3 s behind
- [stat-error-at-start-exits-with-file-exists](bug-stat-error-at-start-exits-with-file-exists.md): Two failed stat calls made a starting node exit with "file exists"
- [stat-error-at-start-stops-voter](bug-stat-error-at-start-stops-voter.md): One failed stat at a voter's start stopped it voting until a restart
- [status-says-writes-work-at-blocked-site](bug-status-says-writes-work-at-blocked-site.md): `status` said that writes work at a site where each one failed
- [stolen-keys](bug-stolen-keys.md): Two powers of a stolen key
- [suspended-site-never-recovers](bug-suspended-site-never-recovers.md): A site with packet loss or a longer route never recovered from a full link
- [template-changes-stored-text](bug-template-changes-stored-text.md): Templates rendered wrong text, and let a value be HAProxy syntax
- [template-json-changes-text-or-breaks-yaml](bug-template-json-changes-text-or-breaks-yaml.md): A template's `json` changed text or broke YAML
- [template-orders-decimals-as-text](bug-template-orders-decimals-as-text.md): A template took 10.0 for less than 9.5
- [temporary-puts-restart-rollback](bug-temporary-puts-restart-rollback.md): Small puts restarted the rollback of an expiring feed until it locked the prefix
- [tenth-hop-without-bound](bug-tenth-hop-without-bound.md): A site ten hops from the voters got no bound on its staleness
- [tests-share-default-transport](bug-tests-share-default-transport.md): A test's HTTP request failed when another test closed its server
- [third-slow-snapshot-download-restarts](bug-third-slow-snapshot-download-restarts.md): Beside two slow snapshot downloads, a third started again (open)
- [token-change-repeats-write](bug-token-change-repeats-write.md): The Go client applied a write twice after its token changed
- [traefik-keeps-old-route](bug-traefik-keeps-old-route.md): Traefik with two cache endpoints kept an old route
- [transient-disk-error-needs-restart](bug-transient-disk-error-needs-restart.md): Four seconds of fsync errors stopped a cluster until a restart
- [transient-log-read-errors-delete-acknowledged-writes](bug-transient-log-read-errors-delete-acknowledged-writes.md): A log sector that was unreadable for seconds made the store delete the rest of its log
- [twice-removed-voter-forgets-address](bug-twice-removed-voter-forgets-address.md): An old image of a voter that was removed twice kept leading
- [two-imports-expire-guarded-feed](bug-two-imports-expire-guarded-feed.md): Two writes with a `ttl` emptied a guarded feed
- [two-rejoins-shrink-quorum](bug-two-rejoins-shrink-quorum.md): Two rejoins at once could shrink five voters to three
- [unchanged-since-misses-prefix-deletion](bug-unchanged-since-misses-prefix-deletion.md): `--if-unchanged-since` missed a deletion of the prefix
- [unguarded-read-of-truncated-chunk](bug-unguarded-read-of-truncated-chunk.md): A truncated chunk crashed a node during verify
- [unreadable-fork-is-deleted](bug-unreadable-fork-is-deleted.md): A snapshot deleted a diverged state whose chunks were unreadable
- [unreadable-index-truncates-log](bug-unreadable-index-truncates-log.md): A read error on a segment index truncated a damaged log
- [unreadable-manifest-drops-log](bug-unreadable-manifest-drops-log.md): A transient error on a manifest, or in a migration, was taken for lasting damage
- [unreadable-site-stays-behind-restore](bug-unreadable-site-stays-behind-restore.md): A site with a full disk and unreadable files stayed behind after a restore
- [unreserved-responses](bug-unreserved-responses.md): Large HTTP responses were outside the memory budget
- [unsent-body](bug-unsent-body.md): A body that was never sent held its connection for good
- [unsigned-confirmations](bug-unsigned-confirmations.md): A replica could make other nodes understate their staleness
- [uplink-collapse-makes-relay-stale](bug-uplink-collapse-makes-relay-stale.md): A relay went stale when its uplink collapsed into a deep queue
- [verify-and-alert-miss-diverged-site](bug-verify-and-alert-miss-diverged-site.md): `verify --min-percent` and an alert missed a diverged site
- [verify-joins-older-run](bug-verify-joins-older-run.md): `verify` reported an index from before its own start
- [view-samples-clocks](bug-view-samples-clocks.md): `View()` locked, made system calls and allocated ten times a second
- [voter-takes-name-of-retired-site](bug-voter-takes-name-of-retired-site.md): A voter could be replaced by one that can never join
- [voter-that-missed-vouch-is-listed](bug-voter-that-missed-vouch-is-listed.md): A voter that missed a vouch was listed before it could vote
- [vouch-abandons-download](bug-vouch-abandons-download.md): A vouch gave up on a site that held the writes
- [vouch-beside-returning-voters](bug-vouch-beside-returning-voters.md): A vouch never finished after a lost voter had returned
- [vouch-blocks-apply](bug-vouch-blocks-apply.md): After a vouch, `apply` and `diff` of a rule set failed with `history_mismatch`
- [vouch-delays-expiry](bug-vouch-delays-expiry.md): The outage before a vouch did not count toward a ttl
- [vouch-depends-on-its-leader](bug-vouch-depends-on-its-leader.md): A vouch depended on its leader until another node had the state
- [vouch-discards-raft-log-after-read-error](bug-vouch-discards-raft-log-after-read-error.md): A read error at the start after a vouch discarded the Raft log
- [vouch-dropped-after-missed-history](bug-vouch-dropped-after-missed-history.md): A voter that had missed a history dropped its vouch
- [vouch-for-learner](bug-vouch-for-learner.md): A vouch for a rejoining learner elected no leader
- [vouch-forks-history](bug-vouch-forks-history.md): A vouch forked the log within one history
- [vouch-gives-up-when-snapshot-does-not-fit](bug-vouch-gives-up-when-snapshot-does-not-fit.md): A vouched leader gave up on a snapshot that did not fit on its disk
- [vouch-ignores-late-learner](bug-vouch-ignores-late-learner.md): While a vouch waited for a copy, a learner that was vouched for later did not count
- [vouch-keeps-stalled-download](bug-vouch-keeps-stalled-download.md): A vouched leader with a stalled download ignored a site's newer log
- [vouch-loops-behind-compacted-log](bug-vouch-loops-behind-compacted-log.md): A vouch never ended if the surviving Raft log was compacted beyond every store
- [vouch-loses-kept-index](bug-vouch-loses-kept-index.md): A vouch kept a write, but counted its index as lost
- [vouch-loses-writes-of-busy-downloading-site](bug-vouch-loses-writes-of-busy-downloading-site.md): A vouch lost the writes that a downloading site without spare CPU held
- [vouch-loses-writes-of-damaged-site](bug-vouch-loses-writes-of-damaged-site.md): A vouch lost the writes that a site with a damaged checkpoint or log held
- [vouch-loses-writes-of-downloading-old-site](bug-vouch-loses-writes-of-downloading-old-site.md): A vouch lost the writes that a downloading site of an earlier release held
- [vouch-misses-only-newer-site](bug-vouch-misses-only-newer-site.md): A vouched leader gave up before it had polled the only newer site
- [vouch-misses-site-without-log](bug-vouch-misses-site-without-log.md): A vouch lost the writes of a site without a log
- [vouch-reuses-index](bug-vouch-reuses-index.md): After a vouch, one index named two writes
- [vouch-starts-empty-history-from-provisional-store](bug-vouch-starts-empty-history-from-provisional-store.md): A vouch started an empty history from a provisional store
- [vouch-waits-with-states-of-earlier-history](bug-vouch-waits-with-states-of-earlier-history.md): A vouch waits if only states of an earlier history survive (open)
- [vouch-with-outdated-members](bug-vouch-with-outdated-members.md): A vouch with an outdated member list
- [vouch-without-raft-log](bug-vouch-without-raft-log.md): Vouched voters elected no leader if none had a Raft log
- [vouched-empty-voters-wait-for-lost-source](bug-vouched-empty-voters-wait-for-lost-source.md): Vouched voters without data ignored a site with an older state
- [vouched-majority-elects-no-leader](bug-vouched-majority-elects-no-leader.md): A vouched majority elected no leader beside a voter of an earlier release
- [wait-counts-other-history](bug-wait-counts-other-history.md): `wait` confirmed an index that a restore had lost
- [wait-for-memory-fails-upload](bug-wait-for-memory-fails-upload.md): A wait for memory could fail an upload as too slow
- [wait-passes-after-interrupted-nginx-reload](bug-wait-passes-after-interrupted-nginx-reload.md): `--wait` passed early after an interrupted nginx reload
- [wait-passes-after-rendered-file-is-overwritten](bug-wait-passes-after-rendered-file-is-overwritten.md): `--wait` passed after another program had overwritten a rendered file
- [wait-passes-before-nginx-reloads](bug-wait-passes-before-nginx-reloads.md): `--wait` passed before nginx had reloaded
- [waiting-import-blocks-forwarded-writes](bug-waiting-import-blocks-forwarded-writes.md): A waiting import blocked forwarded writes from all nodes
- [waiting-reads-hold-memory](bug-waiting-reads-hold-memory.md): Waiting reads held the memory of all readers, even after their token was revoked
- [wall-clocks-expire-keys-early](bug-wall-clocks-expire-keys-early.md): Wrong wall clocks expired keys early
- [watchers-receive-unchecked-put](bug-watchers-receive-unchecked-put.md): Watchers received a put that a guard forbids
- [watches-decode-unsent-values](bug-watches-decode-unsent-values.md): One small put ended a replica whose etcd watches followed a large value
- [watches-of-large-values-exhaust-memory](bug-watches-of-large-values-exhaust-memory.md): Watches of large values ran a node out of memory
- [write-outage-banner-scrolls-away](bug-write-outage-banner-scrolls-away.md): The dashboard's banner for a write outage scrolled out of view
- [yaml-byte-order-mark-joins-key](bug-yaml-byte-order-mark-joins-key.md): A byte-order mark in concatenated YAML became part of a key
- [two-seeds-do-not-converge](bug-two-seeds-do-not-converge.md): Two simulator seeds do not converge after a vouch; open
- [yaml-records-change-numbers](bug-yaml-records-change-numbers.md): YAML records changed keys and values that look like numbers
- [zero-ttl-is-permanent](bug-zero-ttl-is-permanent.md): `put --ttl 0s` stored a permanent key
