package faults

import (
	"cmp"
	"fmt"
	"slices"
	"time"
)

const (
	defaultReplicaCount = 3
	// shortRetention makes checkpoints frequent, and a snapshot necessary after an outage of seconds.
	shortRetention = 2 * time.Second
)

// Scenario is a sequence of faults with its own expectations.
type Scenario struct {
	Name, Family, Description string
	// injectFaults runs under load. It must leave every node running and connected.
	injectFaults func(*run)
	// preparations run before the nodes start.
	preparations []func(*run)
	replicaCount int
	// replicaRegion, unless empty, is the region of every replica.
	replicaRegion           string
	startsAsPreviousRelease bool
	hasFollowers            bool
	hasOverlays             bool
}

func newScenario(name, description string, injectFaults func(*run), preparations ...func(*run)) Scenario {
	return Scenario{Name: name, Description: description, injectFaults: injectFaults, preparations: preparations}
}

func (s Scenario) withReplicaCount(count int) Scenario {
	s.replicaCount = count
	return s
}

func (s Scenario) getReplicaCount() int { return cmp.Or(s.replicaCount, defaultReplicaCount) }

func (r *run) useShortRetention() {
	appendFlags(r.listNodes(), "--log-retention", shortRetention.String())
}

// family is the scenarios with one kind of fault. CI runs the first of each family.
type family struct {
	name      string
	scenarios []Scenario
}

func listFamilies() []family {
	network, retention := (*run).requireNetwork, (*run).useShortRetention
	disks, clocks := (*run).mountDiskVolumes, (*run).useMovableClocks
	lossless := (*run).removePacketLoss
	return []family{
		{"crash", []Scenario{
			newScenario("kill-three-voters", "SIGKILL of a majority, with and without the leader",
				crash.interruptMajority),
			newScenario("kill-leader", "SIGKILL of the leader, three times", crash.interruptLeader),
			newScenario("kill-two-voters", "SIGKILL of each pair of voters", crash.interruptVoterPairs),
			newScenario("kill-all", "SIGKILL of every node", crash.interruptAll, retention),
		}},
		{"pause", []Scenario{
			newScenario("pause-leader", "SIGSTOP of the leader, three times", pause.interruptLeader),
			newScenario("pause-two-voters", "SIGSTOP of each pair of voters", pause.interruptVoterPairs),
			newScenario("pause-three-voters", "SIGSTOP of a majority, with and without the leader",
				pause.interruptMajority),
			newScenario("pause-all", "SIGSTOP of every node", pause.interruptAll),
		}},
		{"power loss", []Scenario{
			newScenario("power-loss", "Unsynced writes are lost on two voters, on all five, then on every node",
				cutPowerRepeatedly, disks, retention),
		}},
		{"lost data", []Scenario{
			newScenario("rolled-back-machine", "A voter with a write is rolled back together with its witness",
				rollBackMachine),
			newScenario("old-image", "A voter is rolled back to a machine image from when it was the only voter",
				rollBackAcrossMemberChanges),
			newScenario("emptied-voter", "The only running voter with a write has its data directory emptied",
				emptyWriteHolder),
			newScenario("two-emptied-voters", "Two voters with a write are emptied while the third is down",
				emptyTwoWriteHolders),
			newScenario("rolled-back-voter", "The only running voter with a write is replaced by an older copy",
				replaceWriteHolder),
			newScenario("two-rolled-back-voters", "Two voters with a write are rolled back while the third is down",
				rollBackTwoWriteHolders),
			newScenario("two-rebuilt-voters", "Two voters with a write restart from their original bundles",
				rebuildTwoWriteHolders),
			newScenario("rebuilt-majority", "All three voters with a write restart from their original bundles",
				rebuildMajority),
		}},
		{"partition", []Scenario{
			newScenario("leader-with-replicas", "The leader reaches the replicas but no voter",
				separateLeaderFromVoters, network),
			newScenario("isolate-leader", "Partition of the leader, three times", partition.interruptLeader, network),
			newScenario("island", "An island outlasts failure detection, and rejoins without its seeds",
				isolateBeyondTimeouts, network, retention, (*run).seedWithVotersOnly).withReplicaCount(19),
			newScenario("small-island", "The same among 9 nodes instead of 24, in a third of the time",
				isolateBeyondTimeouts, network, retention, (*run).seedWithVotersOnly).withReplicaCount(4),
			newScenario("island-restart", "An island restarts while cut off",
				restartIsland, network).withReplicaCount(7),
		}},
		{"partial partition", []Scenario{
			newScenario("broken-link", "Each leader-follower link breaks in turn", breakLeaderLinks, network),
			newScenario("send-only-leader", "The leader can send but not receive",
				inboundLoss.interruptLeader, network),
			newScenario("receive-only-leader", "The leader can receive but not send",
				outboundLoss.interruptLeader, network),
			newScenario("bare-majority-of-peers",
				"A replica reaches no voter and 12 of 23 peers, and loses its parents first",
				removeParents, network).withReplicaCount(19),
		}},
		{"packet loss", []Scenario{
			newScenario("lossy-leader", "The leader's links are very lossy or slow, but not broken",
				degradeLeaderLinks, network),
			newScenario("heavy-loss", "Every link loses 20% of its packets", loseManyPackets, network),
		}},
		{"disk stall", []Scenario{
			newScenario("disk-stall", "The disk of the leader, a follower and a replica stalls", stallDisks, disks),
		}},
		{"disk error", []Scenario{
			newScenario("full-disk", "The disk of the leader and of a replica is full, also at a restart",
				fillDisks, (*run).mountMemoryVolumes, retention),
			newScenario("disk-failure", "Every disk operation of the leader, a follower and a replica fails",
				failDisks, disks, retention),
			newScenario("disk-stays-full", "The disk of a replica and of the leader is full, and nobody frees space",
				keepDisksFull, (*run).mountMemoryVolumes),
		}},
		{"corruption", []Scenario{
			newScenario("corrupt-all", "Flipped bits in every data file, the Raft log included",
				newCorruption("*"), retention),
			newScenario("corrupt-log", "Flipped bits in the block log of voters and replicas",
				newCorruption("*.log"), retention),
			newScenario("corrupt-chunk", "Flipped bits in checkpoint chunks", newCorruption("*.chunk"), retention),
			newScenario("corrupt-catalog", "Every node's catalog is damaged at once, and manifests vanish and return",
				damageCatalogs, retention),
		}},
		{"clock", []Scenario{
			newScenario("expiry", "Keys expire on time after a restart under a leader whose clock is an hour ahead",
				restartWithLeaderClockAhead, network, clocks),
			newScenario("island-clock-jump", "An island's clocks move an hour either way",
				moveIslandClocks, network, clocks),
			newScenario("leader-clock-jump", "The leader's clock moves an hour either way",
				moveLeaderClock, clocks, retention),
			newScenario("restart-clock-jump", "Every voter restarts with its clock off by an hour",
				restartWithMovedClocks, clocks, retention),
		}},
		{"backlog", []Scenario{
			newScenario("backlog",
				"3,000 single puts/s on a versioned prefix, through failovers and an 80 MB transaction",
				createBacklogs, (*run).sendFeedAsSinglePuts),
			newScenario("publication-leader", "The leader dies at each step of an apply and of a rollback",
				killLeaderAtEachStep, network),
			newScenario("publication-relays", "The node that forwards an apply dies, and so do those that spread it",
				killRelaysAtEachStep, network).withReplicaCount(5),
			newScenario("publication-power-loss", "Every voter loses power at each step of an apply",
				cutPowerAtEachStep, network, disks),
			newScenario("publication-site", "A site returns, restarts, fills its disk or is damaged during an apply",
				disturbSiteHalfway, network, retention, (*run).mountMemoryVolumes),
			newScenario("publication-followers", "Followers and their upstreams die during an apply",
				killUpstreamsHalfway, network).withFollowers(),
			newScenario("publication-abandoned", "Commands stall or die, and the nodes free what they had received",
				abandonPublications, network, retention, (*run).mountMemoryVolumes),
			newScenario("publication-conflicts", "Other writers change the rule set during an apply and a rollback",
				writeDuringPublications, network),
		}},
		{"load", []Scenario{
			newScenario("overload", "Ten times the admitted write rate", exceedWriteRate,
				(*run).limitWriteRate, (*run).extendRuleSetTimeout),
			newScenario("unversioned-overload", "The same with a timeout of 1 s for rule sets, which keep no versions",
				exceedWriteRate, (*run).limitWriteRate, (*run).disableRuleSetVersions),
			newScenario("floor", "Incompressible writes at the floor, with a site whose link cannot carry them",
				writeAtFloor, network),
			newScenario("narrow-link-flood", "A flood and a large transaction, with a quarter to spare at one site",
				floodNarrowLink, network, lossless),
			newScenario("lossy-narrow-link-flood", "The same with packet loss", floodNarrowLink, network),
			newScenario("narrow-link-staging", "A site is left with a quarter to spare during a large transaction",
				narrowLinkDuringStaging, network, lossless),
			newScenario("lossy-narrow-link-staging", "The same with packet loss", narrowLinkDuringStaging, network),
			newScenario("narrow-link-prefetch", "The same without loss, just as attachments start to travel",
				narrowLinkAtPrefetchStart, network, lossless),
			newScenario("flood-without-voters", "A flood, with a quarter to spare at a site that reaches no voter",
				floodSiteWithoutVoters, network, lossless),
			newScenario("idle", "No writes for 10 s", stopWrites),
		}},
		{"catch-up", []Scenario{
			newScenario("mass-rejoin", "Six of nine replicas need a snapshot at once",
				rejoinManyReplicas, retention).withReplicaCount(9),
			newScenario("snapshot", "Watched nodes fall behind the retained log", exceedRetention, retention),
			newScenario("interrupted-download", "Faults hit a replica and its sources while its gossip is paused",
				interruptDownload, network, retention, disks),
			newScenario("cold-start", "Every replica is emptied, and the leader and the busiest sources crash",
				emptyAllReplicas, network, retention).withReplicaCount(9),
			newScenario("narrow-link-catch-up", "A site with a quarter to spare on its link is stopped, then emptied",
				catchUpOnNarrowLink, network, retention, lossless),
			newScenario("lossy-narrow-link-catch-up", "The same with packet loss",
				catchUpOnNarrowLink, network, retention),
			newScenario("catch-up-beside-tcp", "The same on a wide link that TCP flows fill",
				catchUpBesideTCP, network, retention, lossless),
			newScenario("short-outages", "Outages during transactions of many operations, while watches come and go",
				interruptWithoutWatchers, network).withReplicaCount(5),
		}},
		{"slow hosts", []Scenario{
			newScenario("feeder-loss", "Leaves on busy cores lose their feeders, and then the whole mesh",
				interruptFeeders, network).withSlowGroup(),
			newScenario("pausing-leaf", "A leaf that keeps pausing loses both feeders",
				killFeedersOfPausingLeaf, network).withSlowGroup(),
			newScenario("busy-core", "Leaves on busy cores write checkpoints of 80 MB transactions",
				writeBulkToBusyCores, network, retention).withSlowGroup(),
		}},
		{"administration", []Scenario{
			newScenario("member-changes", "Voters are added, replaced and removed, and leadership is transferred",
				changeMembers),
			newScenario("lost-member-change", "Two disks are lost when only the leader knows of a promotion or removal",
				loseDisksAtMemberChanges, network),
			newScenario("rolling-restart", "SIGTERM and restart of each node", restartEachNode),
			newScenario("rolling-upgrade", "Sites and then voters roll from the --previous release",
				upgradeFleet, network, (*run).useUpgradeRetention).withSlowGroup().fromPreviousRelease(),
			newScenario("interrupted-upgrade", "Leaders die or are cut off during a roll from the --previous release",
				interruptUpgrade, network, (*run).useUpgradeRetention).fromPreviousRelease(),
		}},
		{"restore", []Scenario{
			newScenario("backup-restore", "A backup taken under load is restored while replicas run or are cut off",
				restoreBackup, network),
			newScenario("repeated-restore", "One backup is restored twice, and a replica misses the first restore",
				restoreRepeatedly),
		}},
		{"vouch", []Scenario{
			newScenario("vouch", "Three disks are lost and one is vouched for, with replicas behind, ahead and cut off",
				vouchForEmptyVoter, network),
		}},
		{"followers", []Scenario{
			newScenario("upstream-failover", "Followers' upstreams die, pause, lose their peers or become unreachable",
				interruptUpstreams, network).withFollowers(),
			newScenario("lagging-upstream", "Upstreams have a slow link, a stalled disk, or an old or empty one",
				delayUpstreams, network, disks).withFollowers(),
			newScenario("cut-off-followers", "Followers lose every upstream, a link of their chain, or the quorum",
				cutOffFollowers, network).withFollowers(),
			newScenario("follower-disks", "Followers return with an old, empty or damaged disk, or after a power loss",
				damageFollowerDisks, retention, disks).withFollowers(),
			newScenario("follower-full-disk", "The disk of each follower is full, also at a restart",
				fillFollowerDisks, retention, (*run).mountMemoryVolumes).withFollowers(),
			newScenario("follower-snapshot", "Followers are out for longer than the log, and their upstreams die",
				exceedFollowerRetention, network, retention).withFollowers(),
			newScenario("follower-restore", "backup-restore, while followers can reach the replica that is cut off",
				restoreBackup, network).withFollowers(),
			newScenario("follower-repeated-restore", "repeated-restore with followers",
				restoreRepeatedly).withFollowers(),
			newScenario("follower-vouch", "vouch, while followers can reach the replica that is cut off",
				vouchForEmptyVoter, network).withFollowers(),
			newScenario("random-followers", "random, with followers among the nodes",
				injectRandomFaults, network, retention).withFollowers(),
			newScenario("scope-change", "A site's prefixes change, and join tokens are revoked",
				changeScopes).withFollowers(),
			newScenario("interrupted-scope-change", "Followers and their upstreams fail while the prefixes change",
				interruptScopeChanges, retention, disks).withFollowers(),
			newScenario("follower-wait", "`wait` runs for a follower that is out, while its upstream and the voters restart",
				interruptRegisteredFollowers, network).withFollowers(),
		}},
		{"overlays", []Scenario{
			newScenario("rollout-follower-restarts", "The leader, the canary and a follower crash during rollouts",
				restartDuringRollouts, network).withFollowers().withOverlays(),
			newScenario("rollout-restarts", "The same without followers",
				restartDuringRollouts, network).withOverlays(),
			newScenario("rollout-elections", "Rollouts continue through five elections and a crash of every node",
				electDuringRollouts, network).withFollowers().withOverlays(),
			newScenario("rollout-snapshot", "A voter and a replica install a snapshot during a rollout",
				snapshotDuringRollouts, network, retention).withOverlays(),
			newScenario("rollout-follower-snapshot", "follower-snapshot, during rollouts",
				exceedFollowerRetention, network, retention).withFollowers().withOverlays(),
			newScenario("cut-off-canary", "A rollout ends while its canary is cut off",
				cutOffCanary, network).withFollowers().withOverlays(),
			newScenario("rollout-restore", "A backup with an active rollout is restored while the canary is cut off",
				restoreDuringRollouts, network).withFollowers().withOverlays(),
			newScenario("random-rollouts", "random-followers, during rollouts",
				injectRandomFaults, network, retention).withFollowers().withOverlays(),
		}},
		{"random", []Scenario{
			newScenario("random-power-loss", "The same, and every crash loses unsynced writes",
				injectRandomFaults, network, retention, disks),
			newScenario("random", "A minute of overlapping faults drawn from the seed",
				injectRandomFaults, network, retention),
			newScenario("random-leaves", "The same in a group with leaves",
				injectRandomFaults, network, retention).withSlowGroup(),
		}},
	}
}

// ListScenarios returns every scenario.
func ListScenarios() (scenarios []Scenario) {
	for _, next := range listFamilies() {
		for _, scenario := range next.scenarios {
			scenario.Family = next.name
			scenarios = append(scenarios, scenario)
		}
	}
	return scenarios
}

// FindScenario returns the scenario with name.
func FindScenario(name string) (Scenario, error) {
	scenarios := ListScenarios()
	if offset := slices.IndexFunc(scenarios, func(s Scenario) bool { return s.Name == name }); offset >= 0 {
		return scenarios[offset], nil
	}
	return Scenario{}, fmt.Errorf("no scenario is named %q; --list shows them", name)
}
