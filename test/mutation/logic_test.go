package mutation

import (
	"fmt"
	"testing"
)

// mutation replaces the only match of pattern in a package. A space in pattern also matches a line break.
type mutation struct{ packageName, pattern, replacement string }

// insertStatement returns the mutation that starts a function or method with statement.
func insertStatement(packageName, function, statement string) mutation {
	return mutation{
		packageName, `(?m)^func (\([^)]*\) )?` + function + `\((?s:.*?)\)[^\n{]* \{`, "$0 " + statement + ";",
	}
}

// returnEarly returns the mutation that makes a function return results at once.
func returnEarly(packageName, function, results string) mutation {
	return insertStatement(packageName, function, "if true { return "+results+" }")
}

func TestTestsDetectMutations(t *testing.T) {
	const noQuorum = `block.Position{}, errcode.New(errcode.NoQuorum, "mutated")`
	tree := loadSourceTree(t)
	for name, test := range map[string]struct {
		mutation
		testPackage, testPattern, expectedText string
	}{
		"every linearizable read gets no_quorum": {
			returnEarly("node", `\(v \*voter\) ReadPosition`, noQuorum),
			"test", "UnderFaults/kill-leader", "VIOLATED availability",
		},
		"no key expires": {
			returnEarly("expiry", "findDueQueue", "nil"), "test", "UnderFaults/kill-leader", "VIOLATED expiry",
		},
		"a renewal needs no majority": {
			mutation{"sequencer", `confirmLeadership\(ctx\) != nil \|\|`, ""},
			"etcd", "RenewalNeedsAConfirmation", "expected not the leader",
		},
		"a renewal does not move the deadline": {
			mutation{"lease", `entry\.deadline = max\(.*\)`, ""}, "sequencer", "LeasesFollowTheirModel", "expired at",
		},
		"the end of a lease deletes a detached key": {
			mutation{"lease", `if isAttached\(state, e\.ID, key\) \{`, "{"},
			"sequencer", "LeasesFollowTheirModel", "after the end of lease",
		},
		"the late end of a lease ends the next one with its ID": {
			mutation{"lease", `e\.GrantIndex != 0 &&`, "false &&"}, "lease", "OutdatedEnd", "after a new grant",
		},
		"a large write ignores the end of its lease": {
			mutation{"sequencer", `reads = append\(reads, e\.submission\.leaseRecords\)`, ""},
			"sequencer", "LeasesFollowTheirModel", "with lease",
		},
		"a large write ignores the expiry of a rollout's entry": {
			mutation{"rollout", `overlay\.Prefix\), overlay\.ID\.BuildEntriesDeletion\(\),`, "overlay.Prefix),"},
			"sequencer", "RolloutEntryThatExpiresMeanwhile", "a=hidden",
		},
		"the end of a lease forgets a key whose delete it has staged": {
			mutation{"sequencer", `added := slices\.DeleteFunc\(lease\.PlanEnd`,
				"submission.then = prepareBranch(nil, c.time); added := slices.DeleteFunc(lease.PlanEnd"},
			"sequencer", "LargeLeaseEnds", "after the end of lease",
		},
		"a rollback restores a lease": {
			mutation{"policy", ` && past\.LeaseID == 0`, ""}, "sequencer", "NoValueOfAnEndedLease", "ended=old",
		},
		"a past state lacks its leases": {
			mutation{"versions", ` \|\| item\.LeaseID != 0 && !yield\(txn\.NewLeaseAnnotation\(item\)\)`, ""},
			"sequencer", "LeavesLeasedKeys", "ended=old",
		},
		"a damaged store proposes": {
			mutation{"sequencer", `if r\.view\.Err\(\) != nil \|\| r\.config\.Store\.\w+\(\) != nil \|\|`, "if"},
			"sequencer", "DamagedStore", "isProposed = true",
		},
		"one voter certifies a checkpoint": {
			mutation{"attestation", `> voterCount/2`, "> 0"}, "attestation", "NeedsMajority", "certificates =",
		},
		"a voter without a sequencer keeps leading": {
			returnEarly("node", "transferLeadershipIfSequencerStopped", "nil"),
			"node", "SequencerStops", "another term begins",
		},
		"a new leader does not ask for the majority's time": {
			returnEarly("node", "fetchClockBounds", "logtime.FetchBounds(ctx, nil)"),
			"node", "MajorityTime", "behind the leader's clock",
		},
		"the sequencer ignores the majority's time": {
			mutation{"sequencer", `r\.config\.FetchClockBounds\(ctx\)`, "logtime.FetchBounds(ctx, nil)"},
			"node", "MajorityTime", "behind the leader's clock",
		},
		"any token changes the voters": {
			mutation{"node", `!token\.Admin`, "false"}, "node", "MemberChanges", "expected forbidden",
		},
		"a replica never syncs its log": {
			returnEarly("store", "Sync", "s.Head(), nil"), "test/recovery", "StaleStateAfterPowerLoss",
			"the replica syncs value",
		},
		"the fleet's limit applies only to each token": {
			mutation{"admission", `w\.unconfirmed \+= cost`, ""},
			"sequencer", "AllTokensTogether", "log rate of all tokens",
		},
		"a wildcard listener counts as loopback": {
			mutation{"server", `&& tcpAddress\.IP\.IsLoopback\(\)`, "$0 || isTCP && tcpAddress.IP.IsUnspecified()"},
			"server", "WildcardListener", "isLoopback = true",
		},
		"a cached token never expires at the leader": {
			mutation{"sequencer", `cached\.CheckExpiry\(c\.time\.GetWallTime\(\)\)`, "nil"},
			"sequencer", "ExpiresAfterItsFirstWrite", "unauthenticated",
		},
		"the log forgets a failed fsync": {
			mutation{"blocklog", `if l\.syncError != nil \|\|`, "if l.syncError = nil;"},
			"blocklog", "FailedFsync", "expected both to fail",
		},
		"a missing chunk has no key shapes": {
			mutation{"checkpoint", `b\.UserShapes\.Fill\(\)`, "_ = b"}, "store", "HideKeyShapes", "report no match",
		},
		"a replacement keeps the expiry of an equal value": {
			mutation{"policy", `stored\.GetAttributes\(\) == put\.GetAttributes\(\)`, "put.ExpiresAt == 0"},
			"sequencer", "ExpiryOfAnEqualValue", "app/key expired",
		},
		"a restart forgets the staleness": {
			mutation{"node", `now\.Add\(-staleness\)`, "now.Add(0 * staleness)"},
			"test/recovery", "StalenessBeforeTheStop", "estimated staleness",
		},
		"a rotation extends the previous secret": {
			mutation{"service", `secret\.ExpiresAt\.IsZero\(\) \|\| secret\.ExpiresAt\.After\(end\)`, "true"},
			"service", "ExtendPreviousSecret", "expected at most 1h",
		},
		"a snapshot moves the head back": {
			mutation{"store", `next\.head\.Compare\(current\.head\) < 0`, "false"},
			"store", "MovesTheHeadBack", "expected ErrGap",
		},
		"the spool mixes histories": {
			mutation{"applier", `return history == s\.history`, "return true"}, "applier", "LowerHistory", "spans =",
		},
		"a watch sees the bounds of a deleted range": {
			mutation{"watch", `e\.keys\.Intersect\(op\.Range\(\)\)`, "op.Range()"},
			"api/http", "AgainstEachCaller", "reveals a key",
		},
		"a reader sees the policies of every prefix": {
			mutation{"service", `!slices\.ContainsFunc\(r\.caller\.getGrants`, "false && $0"},
			"api/http", "AgainstEachCaller", "reveals a key",
		},
		"a reader checks any rule set": {
			mutation{"service", `Publication\.Prefix\)\s+if err := r\.checkVersions\(keys\); err != nil`, "$0 && false"},
			"api/http", "AgainstEachCaller", "/v1/ruleset/check",
		},
		"an etcd write reads any key": {
			mutation{"api/etcd", `read\.CheckRange\(keys\); err != nil`, "$0 && false"},
			"api/etcd", "AgainstEachCaller", "expected no effect",
		},
		"a pipelined GET reads any key": {
			mutation{"service", `CheckKey\(lookups\[i\]\.Key\); err != nil`, "$0 && false"},
			"api/resp", "AgainstEachCaller", "expected that it was refused",
		},
		"a watch needs the right to its first key only": {
			mutation{"service", `read\.CheckRange\(options\.Range\)`, "read.CheckKey(options.Range.Start)"},
			"service", "WholeRange", "expected",
		},
		"a diverged node serves a revoked token": {
			mutation{"service", `(openDivergedRead\(caller \*Caller\).* if err := .*; err != nil)`, "$1 && false"},
			"service", "DivergedNode", "read with a revoked token",
		},
		"a diverged node ignores min_index": {
			mutation{"service", `(!options\.Linearizable &&) options\.MinIndex\|`, "$1 "},
			"service", "DivergedNode", "MinIndex:1",
		},
		"any reader removes a renderer": {
			mutation{"service", `caller\.checkPrefix\(r\.Prefix\) == nil`, "true"},
			"service", "ConfirmsOrIsRemoved", "forbidden",
		},
		"making room truncates the snapshot's chunks": {
			mutation{"store", `kept\[hash\] == 0`, "true"}, "store", "DiscardedState", "the chunk is intact",
		},
		"a sync ignores a catalog that is not durable": {
			mutation{"store", `err != nil \|\| !g\.hasUnknownCatalog\.Load\(\)`, "true"},
			"store", "CatalogMayNameIt", "Sync succeeded",
		},
		"a new key inherits the versions in reused memory": {
			mutation{"delta", `t\.getHead\(keyID\)\.Store\(0\)`, ""}, "delta", "ReusedMemory", "expected 3 and 1",
		},
		"DEL trusts the local state that a set is empty": {
			mutation{"api/resp", `p\.request\.Conditions = append\(p\.request\.Conditions, condition\) return false`, "return false"},
			"api/resp", "LocalStateLacks", "expected a failed condition",
		},
		"a reservation that changes its tier leaks the first": {
			mutation{"budget", `r\.Release\(\) (r\.Share\.ReservedBytes\.Add\(int64\(charge)`, "$1 - r.charge"},
			"budget", "RandomResizes", "expected",
		},
		"a site whose checkpoints fail slows the log": {
			mutation{"store", `&& s\.CheckCheckpoints\(\) == nil`, ""}, "store", "DoNotSlowTheLog", "after the failures",
		},
		"a candidate ignores a pending member change": {
			returnEarly("consensus", "activatePendingConfiguration", ""),
			"consensus", "RandomFaultsDuringMemberChanges", "waiting for convergence",
		},
		"a member change needs no barrier": {
			mutation{"consensus", `c\.leader\.queuedMembers, next = .*`, "c.leader.queuedMembers = next.Members; return"},
			"consensus", "ConsecutiveChanges", "committed a second entry",
		},
		"a candidate uses a member change that follows no barrier": {
			mutation{"consensus", `\|\| change\.GetId\(\) != afterBarrierID`, ""},
			"consensus", "ConsecutiveChanges", "committed a second entry",
		},
		"a follower keeps an uncommitted member list": {
			mutation{"consensus", `\(c\.log\.active\.Index != applied\.Index`, "false && $0"},
			"consensus", "ReplacedChange", "waiting for leader a",
		},
		"a new leader expects the majority of the applied members": {
			mutation{"consensus", `!c\.log\.active\.hasQuorum`, "!c.log.applied.Configuration.hasQuorum"},
			"consensus", "CountsItsMajority", "term of b",
		},
		"an upgraded voter switches the format although an old one responds": {
			returnEarly("consensus", "isSwitchDeferred", "false"),
			"consensus", "SwitchWaitsForTheLastOldVoter", "although an old voter responds",
		},
		"an old voter gets entries of format 3": {
			returnEarly("consensus", "isUnreadableTo", "false"),
			"consensus", "MissedTheSwitch", "of format 3",
		},
		"an old voter is admitted after the switch": {
			mutation{"consensus", `&& !c\.isOldVoter\(from\)`, ""},
			"consensus", "NotAdmittedAfterTheSwitch", "has replaced its log",
		},
		"a starting voter waits for a majority that a removal has shrunk": {
			mutation{"consensus", `>= c\.newest\.countVoters\(\)`, "> c.newest.countVoters()"},
			"consensus", "WithoutKnowingOfCommit", "waiting for convergence",
		},
		"a candidate uses a member change that Raft has replaced": {
			mutation{"consensus", `c\.log\.node\.HasReady\(\) \|\| slices[^{]*`, "false "},
			"consensus", "ReplacementIsUnsynced", "expected 3",
		},
		"fetched member changes arrive without their commit index": {
			mutation{"consensus", `new\(c\.log\.hardState\.Commit\)`, "new(c.log.applied.Index)"},
			"consensus", "FetchConveysCommit", "which its log proves",
		},
		"a candidate keeps its member list after a snapshot": {
			mutation{"consensus", `c\.log\.activateConfiguration\(metadata\.Configuration\)`, "c.log.active = metadata.Configuration"},
			"consensus", "SnapshotReplacesMemberList", "voter IDs of a",
		},
		"candidates with a pending member change have equal ranks": {
			mutation{"consensus", `\|\| c\.log\.findPendingConfiguration\(\)\.hasQuorum\(c\.isReachable\)`, ""},
			"consensus", "CampaignInOrder", "term = ",
		},
		"a vouch does not spread to the voters that depend on it": {
			returnEarly("consensus", "inheritVouch", ""), "consensus", "VouchNeverExtends", "VouchNeverExtends",
		},
		"a branch accepts blocks before a majority stores it": {
			returnEarly("consensus", "isBranchUnreplicated", "false"),
			"consensus", "UntilMajorityStores", "expected none",
		},
		"a voter with a store founds a cluster": {
			mutation{"node", `view\.Position\(\) != block\.Origin`, "$0 && false"},
			"test/recovery", "RebuiltMajority", "was part of a cluster",
		},
	} {
		t.Run(name, func(t *testing.T) {
			tests := detector{
				tree.findDirectory(t, test.testPackage), []string{"-run", test.testPattern}, test.expectedText,
			}
			requireDetection(t, tree.applyMutation(t, test.mutation), tests)
		})
	}
}

func TestSimulatorDetectsMutations(t *testing.T) {
	const sendResponses = `for _, response := range pending.responses {
		if response.GetTo() != c.log.id { c.sendRaftMessage(response) }
	}`
	tree := loadSourceTree(t)
	for name, test := range map[string]struct {
		mutation
		check string
	}{
		"a follower acknowledges before its sync": {
			insertStatement("consensus", "issueWrite", sendResponses), "durability",
		},
		"a proposal counts as committed": {
			mutation{"consensus", `c\.leader\.proposed = proposed.*`, "$0; c.emitEvent(Event{Committed: proposed})"},
			"durability",
		},
		"a read needs no quorum": {
			mutation{"consensus", `number: c\.readRound,`, "$0 commitIndex: 1,"}, "linearizable reads",
		},
		"a confirmation dates from its completion": {
			mutation{"consensus", `AsOf: round\.startedAt`, "AsOf: c.now"}, "staleness",
		},
		"committed request IDs are forgotten": {
			returnEarly("sequencer", "findAppliedRequest", "block.RequestRecord{}, false"), "retries",
		},
		"an unknown outcome is reported as a refusal": {
			mutation{
				"sequencer", `(errOutcomeUnknown = errcode\.New\()errcode\.OutcomeUnknown`, "${1}errcode.Overloaded",
			},
			"refused writes",
		},
		"a new leader finds no expiring key": {
			insertStatement("sequencer", "FinishExpiryScan", "list = expiry.List{}"), "expiry",
		},
		"wall time follows a slow clock in a bare majority": {
			mutation{"logtime", `min\(max\(c\.origin\.Wall, bounds\.Lower\), bounds\.Upper\)`, "bounds.Lower"}, "clocks",
		},
		"wall time follows the fastest clock": {
			mutation{"logtime", `lower\[len\(lower\)-quorumSize\], upper\[quorumSize-1\]`,
				"slices.Max(lower), slices.Max(upper)"}, "clocks",
		},
		"wall clocks advance elapsed time": {mutation{"sequencer", `if followsBackup`, "if true || followsBackup"}, "clocks"},
		"a proof of age ignores the later blocks": {
			mutation{"logtime", `p\.sealedBy\+span\+span/rateMarginDivisor`, "p.sealedBy"}, "expiry",
		},
		"a node is current from its start": {
			mutation{"gossip", `return now < c\.staleness\.getCurrentUntil\(\)`, "return true"}, "readiness",
		},
	} {
		t.Run(name, func(t *testing.T) {
			arguments := []string{"-run", "TestFixedSeedsPass", "-search", test.check}
			search := detector{tree.findDirectory(t, "cluster"), arguments, fmt.Sprintf("check %q failed", test.check)}
			requireDetection(t, tree.applyMutation(t, test.mutation), search)
		})
	}
}
