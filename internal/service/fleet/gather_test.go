package fleet

import (
	"context"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/hulvane/epilog/internal/base/testutil"
	"github.com/hulvane/epilog/internal/model/block/blocktest"
	"github.com/hulvane/epilog/internal/model/errcode"
	"github.com/hulvane/epilog/internal/model/wire"
	"github.com/hulvane/epilog/internal/service/apitypes"
	"github.com/hulvane/epilog/internal/transport"
)

const treeVoterCount, treeNodeCount = 3, 24

// startTree returns a fleet that uses the tree, and whose sites have contacted their relays. nodes[treeVoterCount]
// has a store of its own.
func startTree(t *testing.T) (f *testFleet, asked *testNode) {
	f = startFleetWithVoters(t, treeVoterCount, treeNodeCount, treeVoterCount+2)
	var contacts sync.WaitGroup
	for _, node := range f.nodes {
		_, err := node.loadRoster()
		testutil.RequireNoError(t, err)
		node.minGatherSiteCount = 1
		contacts.Go(func() { node.contactRelays(t.Context(), node.listVoterTargets(nil)) })
	}
	contacts.Wait()
	return f, f.nodes[treeNodeCount-1]
}

// requireChecksPass runs wait, status and verify for the replicas.
func (f *testFleet) requireChecksPass(asked *testNode) {
	f.t.Helper()
	const expectedCount = treeNodeCount - treeVoterCount
	replicas := apitypes.SiteSelector{Role: "replica"}
	result, err := asked.WaitIndex(f.withTimeout(time.Minute),
		apitypes.WaitQuery{Index: f.chain.Head.Index, SiteSelector: replicas})
	if err != nil || !result.Complete || result.ReachedCount != expectedCount {
		f.t.Fatalf("wait = %+v, %v, expected %d sites", result, err, expectedCount)
	}
	status, err := asked.GetStatus(f.t.Context(), apitypes.StatusQuery{SiteSelector: replicas})
	isBehind := func(s apitypes.SiteStatus) bool { return s.State != apitypes.SiteCurrent || s.Report.Name != s.Name }
	if err != nil || len(status.Sites) != expectedCount || slices.ContainsFunc(status.Sites, isBehind) {
		f.t.Fatalf("status = %+v, %v, expected %d current sites", status, err, expectedCount)
	}
	verified, err := asked.VerifyState(f.withTimeout(time.Minute), replicas, false)
	if err != nil || verified.Verdict != apitypes.VerdictEqual {
		f.t.Fatalf("verify = %+v, %v, expected the verdict equal", verified, err)
	}
}

func TestTreeNeedsNoSessionWithAReplica(t *testing.T) {
	t.Parallel()
	f, asked := startTree(t)
	f.requireChecksPass(asked)
	// A busy test machine can make a few calls time out, which are then repeated directly.
	if sessionCount := len(asked.config.Endpoint.ListSessionAddresses()); sessionCount > treeNodeCount/2 {
		t.Errorf("the asked node has %d sessions, expected those with %d voters", sessionCount, treeVoterCount)
	}
	f.requireChecksPass(f.nodes[1]) // It is an inner node of its own tree.
}

func TestLostInnerNodeCostsOnlyTime(t *testing.T) {
	t.Parallel()
	for name, breakVoters := range map[string]func([]*testNode){
		"one is dead": func(voters []*testNode) { voters[1].config.Endpoint.SetIsolated(true) },
		"all are of an older release": func(voters []*testNode) {
			for _, voter := range voters {
				voter.config.Endpoint.HandleCalls(transport.ChannelFleet,
					func(ctx context.Context, caller transport.Identity, encoded []byte) ([]byte, error) {
						if decoded, _ := decodeRequest(encoded); decoded.method == methodGather {
							return nil, errcode.New(errcode.InvalidRequest, "unknown method")
						}
						return voter.handleCall(ctx, caller, encoded)
					})
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			f, asked := startTree(t)
			breakVoters(f.nodes[:treeVoterCount])
			f.requireChecksPass(asked)
		})
	}
}

// The wait command repeats calls with a short timeout, and each must confirm its result within pollTimeout.
func TestRepeatedWaitsCompleteWhileAnInnerNodeIsDead(t *testing.T) {
	t.Parallel()
	f, asked := startTree(t)
	f.requireChecksPass(asked)
	f.nodes[1].config.Endpoint.SetIsolated(true)
	next := f.chain.SealOps(blocktest.Put("a", "1"))
	f.applyBlock(next, f.nodes[:treeVoterCount+2]...)
	query := apitypes.WaitQuery{Index: next.Index, SiteSelector: apitypes.SiteSelector{Role: "replica"}}
	testutil.WaitUntil(t, "a wait is complete and later polls avoid the dead voter", func() bool {
		result, err := asked.WaitIndex(f.withTimeout(waitRoundDuration), query)
		testutil.RequireNoError(t, err)
		current := asked.getRoster()
		return result.Complete && !slices.ContainsFunc(current.sites, func(target *site) bool {
			return slices.Contains(asked.listGatherers(target), current.voters[1])
		})
	})
}

func TestSiteBehindATunnelSendsNoBatch(t *testing.T) {
	t.Parallel()
	_, asked := startTree(t)
	asked.needsTunnel.Store(true)
	if voters := asked.listGatherers(asked.getRoster().sites[treeVoterCount]); len(voters) != 0 {
		t.Errorf("listGatherers returned %d voters, expected none", len(voters))
	}
}

func TestTreeReportsEachSiteThatLacksTheIndex(t *testing.T) {
	t.Parallel()
	f, asked := startTree(t)
	next := f.chain.SealOps(blocktest.Put("a", "1"))
	f.applyBlock(next, slices.Concat(f.nodes[:treeVoterCount], []*testNode{asked})...)
	f.nodes[5].config.Endpoint.SetIsolated(true)
	f.nodes[6].reportFollower(t, "edge", next.Index-1)
	expected := []string{"node-3", "node-5", "node-6"}
	testutil.WaitUntil(t, "all other sites have confirmed", func() bool {
		result, err := asked.WaitIndex(f.withTimeout(waitRoundDuration), apitypes.WaitQuery{Index: next.Index})
		result.KeepOnlyNames()
		if err != nil || result.Complete || len(result.BehindNames) < len(expected) {
			t.Fatalf("result %+v, %v, expected %v behind", result, err, expected)
		}
		return slices.Equal(result.BehindNames, expected)
	})
}

func TestOnlyTheVoterOfABatchCanDeliverIt(t *testing.T) {
	t.Parallel()
	f, asked := startTree(t)
	done := make(chan gatherResult, 1)
	asked.sentBatches[7] = &batch{
		batchKey: batchKey{voter: asked.roster.voters[1]}, results: []chan gatherResult{done}, pendingCount: 2,
	}
	content := wire.Compress(wire.AppendList(nil, []gatherResult{{}}, appendGatherResult))
	delivery := request{method: methodDeliver, index: 7, content: content}
	replica := f.nodes[treeVoterCount]
	voter := replica.roster.voters[1]
	_, _ = replica.callDirectly(t.Context(), replica.roster.sitesByName[asked.config.Name], delivery)
	replica.gatherResponse(t.Context(), batchKey{voter: voter},
		gatherRequest{asked.config.Name, encodeRequest(delivery)})
	relayed := delivery
	relayed.relayTo = asked.config.Name
	_, _ = replica.callDirectly(t.Context(), voter, relayed)
	if len(done) > 0 {
		t.Fatal("a replica has delivered a result")
	}
	_, err := f.nodes[1].callDirectly(t.Context(), f.nodes[1].roster.sitesByName[asked.config.Name], delivery)
	if err != nil || len(done) != 1 {
		t.Errorf("the voter's delivery has brought %d results with error %v, expected 1", len(done), err)
	}
}
