# Journal

Each entry records one design decision or measurement: the problem, the options with their numbers, and what failed. An entry describes
the code of its time. The [design pages](../docs/design/architecture.md) describe today's. `experiments/` has the programs that the
entries cite, and `reports/` the full output of their runs.

## Measurements of the whole system

- [benchmark-method](benchmark-method.md): Measuring publish-to-fleet latency from outside
- [last-replica-limit](last-replica-limit.md): Measuring the limit of the last replica's latency with bare datagrams
- [slow-host-benchmark](slow-host-benchmark.md): Making a slow host repeatable, and explaining the tail
- [peers-and-loss](peers-and-loss.md): Elections at 20% loss, and latency against etcd, NATS and Valkey
- [baseline](baseline.md): The first commit at which the main job passed on real processes
- [baseline-comparison](baseline-comparison.md): A later commit against that baseline
- [release-comparison](release-comparison.md): The first release against that baseline
- [release-3-comparison](release-3-comparison.md): The third release against both earlier ones and a baseline
- [release-3-second-comparison](release-3-second-comparison.md): Its final commit against the first release, the first baseline and 08c27fa
- [correctness-cost](correctness-cost.md): What the bug fixes since the third release cost
- [cost-of-fixes-since-40c47cac](cost-of-fixes-since-40c47cac.md): What the fixes since 40c47cac cost
- [full-fleet](full-fleet.md): The first runs on 1,014 nodes
- [full-fleet-second-run](full-fleet-second-run.md): The second run on a full fleet, with 901 replicas
- [full-fleet-third-run](full-fleet-third-run.md): The first full run that passed, and the hosts that set its tail
- [small-hosts](small-hosts.md): Store, relay, admission and catch-up together on 67 small hosts
- [latency-budget](latency-budget.md): Where the time goes from a write to the last replica
- [ten-times-the-data](ten-times-the-data.md): One voter and one replica with 40 million keys
- [benchmark-profiles](benchmark-profiles.md): Benchmark profiles with followers and large data
- [live-path](live-path.md): Where a commit's time and a replica's core go on one-core hosts
- [dense-fleet](dense-fleet.md): 10,800 servers, and where their time goes
- [full-fleet-cold-start](full-fleet-cold-start.md): A large fleet of one-core hosts, with every replica emptied
- [full-fleet-tail](full-fleet-tail.md): 901 replicas, and followers on starved hosts

## Consensus and voters

- [consensus-elections](consensus-elections.md): Election timing: a short write gap, and no election under loss
- [leader-health](leader-health.md): Which voter is healthy enough to lead
- [early-commit](early-commit.md): Followers detect commits themselves
- [commit-stalls](commit-stalls.md): Why commits stalled without an election
- [voter-recovery](voter-recovery.md): The first witness file, which lost writes
- [voter-recovery-invariant](voter-recovery-invariant.md): The witness that replaced it, and its invariant
- [promotion-commit](promotion-commit.md): Electing after a member change whose commit only the lost leader knew of
- [founding](founding.md): Founding a cluster as an explicit step, and keeping the last copy
- [voter-leads](voter-leads.md): Three leads about voters that led to no change
- [moved-voters](moved-voters.md): Voters that get new addresses
- [founding-index](founding-index.md): The first index of a founded cluster
- [contradiction-beyond-the-leaders-log](contradiction-beyond-the-leaders-log.md): Why a node that the leader cannot compare counts as diverged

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
- [stage-evidence](stage-evidence.md): A stage passes only on evidence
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
- [admission-incompressible](admission-incompressible.md): Freshness before the guaranteed rate
- [admission-slow-hosts](admission-slow-hosts.md): A window that follows the slowest site
- [prefetch-own-pace](prefetch-own-pace.md): A prefetch at each site's own pace
- [prefetch-saturated](prefetch-saturated.md): The prefetch where every site is saturated
- [refusal-pacing](refusal-pacing.md): Refusals that fill the leader's CPU

## Gossip

- [overlay](overlay.md): The push tree, since replaced
- [overlay-faults](overlay-faults.md): That tree under faults and bursts
- [shard-relay](shard-relay.md): One hop inside a region, by relaying coded shards
- [leaves](leaves.md): A slow host takes the log from two peers, and relays nothing
- [last-replica](last-replica.md): Where a late block waits on a contended host, and reads that yield to it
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
- [follower-subflows](follower-subflows.md): A follower's stream over several connections
- [followers](followers.md): One stream from an upstream, and when to leave it
- [scoped-followers](scoped-followers.md): A scoped follower keeps the cluster's positions
- [server-registry](server-registry.md): How checks find every follower, without a commit
- [gather-tree](gather-tree.md): Gathering reports through the voters
- [follower-cpu](follower-cpu.md): A follower's CPU for each block
- [follower-checkpoints](follower-checkpoints.md): What a follower spends on checkpoints
- [follower-batches](follower-batches.md): Followers that get cheaper when CPU is short
- [follower-floor](follower-floor.md): The floor of a full follower's CPU
- [short-outage](short-outage.md): A faster return after 20 s, which real hosts did not confirm
- [snapshot-read-latency](snapshot-read-latency.md): Read latency while serving a snapshot
- [lossy-follower-stream](lossy-follower-stream.md): A follower's stream under packet loss
- [cold-start](cold-start.md): A fleet in which every replica is empty
- [cold-start-starved-hosts](cold-start-starved-hosts.md): Starved hosts in such a fleet, and the packets of a catch-up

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
- [voter-disk-reserve](voter-disk-reserve.md): A reserve on the voters' disks

## Client protocols

- [read-path](read-path.md): Reads beside Valkey and etcd
- [memory-limit](memory-limit.md): One memory limit
- [smallest-voter](smallest-voter.md): Voters with unequal memory
- [oversized-transactions](oversized-transactions.md): A transaction that a replica cannot hold
- [policy-quotas](policy-quotas.md): Quotas of guards, freezes and marks
- [http-api](http-api.md): Large bodies, cursors and history over HTTP
- [scan-encoding](scan-encoding.md): A binary encoding for long scans
- [etcd-protocol](etcd-protocol.md): Transactions and watches of the etcd protocol
- [leases](leases.md): Leases whose renewals are not logged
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
- [withheld-transactions](withheld-transactions.md): Withholding transactions from a proxy
- [nginx-lua-module](nginx-lua-module.md): Lookups in nginx without a round trip
- [lua-old-workers](lua-old-workers.md): Rules for nginx's old Lua workers
- [rollout-driver](rollout-driver.md): Driving a rollout from the command line

## Operations and security

- [fleet-view](fleet-view.md): Polling every site on demand
- [on-call-view](on-call-view.md): What status and the dashboard show during a failure
- [operations](operations.md): Metrics, dashboard and packaging
- [audit](audit.md): The audit, and tokens that end
- [archive](archive.md): An archive of blocks and checkpoints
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
- [review-of-changed-tests](review-of-changed-tests.md): An independent verdict on each test that was made easier, and on the unexplained failures
- [fault-test-audit](fault-test-audit.md): Whether each changed fault test is as strict
- [final-fault-check](final-fault-check.md): The fault suite before the first release
- [release-fault-check](release-fault-check.md): The same after that release's speed changes
- [release-3-fault-check](release-3-fault-check.md): The same before the third release, with upgrades, real power loss and a fault in promotions
- [release-3-second-fault-check](release-3-second-fault-check.md): The same after the last fixes, with scenarios for member changes, catalogs and pausing leaves
- [record-check](record-check.md): The clients' record against each promise, with followers, rollouts and large publications
- [testing-of-fixes-since-40c47cac](testing-of-fixes-since-40c47cac.md): What testers found in the fixes since 40c47cac, the weaker tests, and the untried leads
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

[`bugs/`](bugs/README.md) has an entry for each bug that took more than a commit message to explain, by area.
