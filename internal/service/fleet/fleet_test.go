package fleet

import (
	"context"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"net/netip"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/hulvane/epilog/internal/base/testutil"
	"github.com/hulvane/epilog/internal/leader/versions"
	"github.com/hulvane/epilog/internal/model/block"
	"github.com/hulvane/epilog/internal/model/block/blocktest"
	"github.com/hulvane/epilog/internal/model/kv"
	"github.com/hulvane/epilog/internal/model/peer"
	"github.com/hulvane/epilog/internal/model/system"
	"github.com/hulvane/epilog/internal/model/wire"
	"github.com/hulvane/epilog/internal/replication/membership"
	"github.com/hulvane/epilog/internal/service/apitypes"
	"github.com/hulvane/epilog/internal/store"
	"github.com/hulvane/epilog/internal/transport"
	"github.com/hulvane/epilog/internal/transport/transporttest"
)

var everySite = apitypes.SiteSelector{}

type testNode struct {
	*Fleet
	renderers   atomic.Pointer[[]apitypes.Renderer]
	isDiskFull  atomic.Bool
	reportCount atomic.Int32
	// adjustReport, if set, changes each report.
	adjustReport atomic.Pointer[func(*apitypes.Status)]
}

// testFleet is one voter, nodes[0], and replicas, on an in-memory network.
type testFleet struct {
	t       testing.TB
	network *transporttest.Network
	chain   *blocktest.Chain
	nodes   []*testNode
}

// startFleet gives the first storeCount nodes a store each; the rest share the last.
func startFleet(t testing.TB, nodeCount, storeCount int) *testFleet {
	return startFleetWithVoters(t, 1, nodeCount, storeCount)
}

// startFleetWithVoters is startFleet in which the first voterCount nodes are voters.
func startFleetWithVoters(t testing.TB, voterCount, nodeCount, storeCount int) *testFleet {
	voterSet := system.VoterSet{Leader: "node-0"}
	f := &testFleet{t: t, network: transporttest.NewNetwork(t), chain: blocktest.NewChain()}
	var roster []kv.Op
	var state *store.Store
	for i := range nodeCount {
		if i < storeCount {
			state = openStore(t)
		}
		node, name, state := &testNode{}, fmt.Sprintf("node-%d", i), state
		role := peer.Replica
		if i < voterCount {
			role = peer.Voter
		}
		endpoint := f.network.Listen(name, role)
		node.Fleet = New(Config{
			ResolveAddress: func(ctx context.Context, address string, _ time.Duration) (netip.AddrPort, error) {
				return peer.Resolve(ctx, address)
			},
			Name: name, Endpoint: endpoint, Store: state,
			ListVoters: func() []system.Site { return voterSet.Voters },
			FindMember: func(name string) (membership.Member, bool) {
				return membership.Member{Alive: name == "node-2"}, name == "node-0" || name == "node-2"
			},
			Status: func() apitypes.Status {
				status := buildReport(name, state.Head().Index)
				node.reportCount.Add(1)
				if node.isDiskFull.Load() {
					status.StalenessMs, status.Disk.Error = new(int64(9000)), "no space left"
				}
				if renderers := node.renderers.Load(); renderers != nil {
					status.Renderers = *renderers
				}
				if adjust := node.adjustReport.Load(); adjust != nil {
					(*adjust)(&status)
				}
				return status
			},
		})
		t.Cleanup(node.Close)
		site := system.Site{Name: name, Address: endpoint.LocalAddress().String()}
		if f.nodes = append(f.nodes, node); i < voterCount {
			voterSet.Voters = append(voterSet.Voters, site)
		} else {
			roster = append(roster, system.Sites.Put(name, site))
		}
	}
	roster = append(roster, system.VoterSets.Put("", voterSet))
	f.applyBlock(f.chain.SealOps(append(roster, system.Sites.Put("old", system.Site{Name: "old", Retired: true}))...),
		f.nodes...)
	return f
}

// buildReport returns a healthy report of the usual size.
func buildReport(name string, index uint64) apitypes.Status {
	random, parents := rand.New(rand.NewPCG(1, index)), make([]apitypes.Parent, 5)
	for i := range parents {
		parents[i] = apitypes.Parent{
			Name: fmt.Sprint("replica-", random.IntN(1e4)), Region: "singapore",
			RoundTripMs: float64(random.IntN(1e8)) / 1e6, Loss: 100.0 / 2047,
		}
	}
	return apitypes.Status{
		Name: name, Role: "replica", Region: "singapore", Version: "v1.0.0", Ready: true, Leader: "node-0",
		StartedAt: time.Now(),
		History:   block.Origin.History, AppliedIndex: index, StalenessMs: new(int64(100)), Parents: parents,
		Disk:                   apitypes.Disk{UsedBytes: 5 << 30, FreeBytes: 50 << 30},
		CredentialsFingerprint: fmt.Sprintf("%x%x", random.Uint64(), random.Uint64()),
	}
}

func openStore(t testing.TB) *store.Store {
	opened, err := store.Open(store.Options{
		Directory: t.TempDir(), Retention: time.Hour, Logger: slog.New(slog.DiscardHandler),
	})
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { opened.Close() })
	return opened
}

func (f *testFleet) applyBlock(applied *block.Block, nodes ...*testNode) {
	for _, node := range nodes {
		if err := node.config.Store.Apply(applied); err != nil {
			f.t.Error(err)
		}
	}
}

func (f *testFleet) withTimeout(timeout time.Duration) context.Context {
	ctx, cancel := context.WithTimeout(f.t.Context(), timeout)
	f.t.Cleanup(cancel)
	return ctx
}

// waitForStates returns the first status whose sites have the expected states.
func (f *testFleet) waitForStates(expected ...apitypes.SiteState) []apitypes.SiteStatus {
	for ctx := f.withTimeout(time.Minute); ; time.Sleep(20 * time.Millisecond) {
		status, err := f.nodes[0].GetStatus(ctx, apitypes.StatusQuery{})
		if slices.EqualFunc(status.Sites, expected, func(s apitypes.SiteStatus, state apitypes.SiteState) bool {
			return s.State == state
		}) {
			return status.Sites
		} else if err != nil || ctx.Err() != nil {
			f.t.Fatalf("status %+v, %v, expected states %v", status, err, expected)
		}
	}
}

func TestStatusExplainsLagAndAgesReports(t *testing.T) {
	t.Parallel()
	f := startFleet(t, 3, 3)
	f.waitForStates(apitypes.SiteCurrent, apitypes.SiteCurrent, apitypes.SiteCurrent)
	f.nodes[1].isDiskFull.Store(true)
	f.nodes[2].config.Endpoint.SetIsolated(true)
	sites := f.waitForStates(apitypes.SiteCurrent, apitypes.SiteBehind, apitypes.SiteUnreachable)
	isolated := sites[2]
	if *isolated.ReportAgeMs < reportReuse.Milliseconds() || isolated.StalenessMs != nil ||
		isolated.FailingForMs < pollTimeout.Milliseconds() || *sites[0].StalenessMs != 100 {
		t.Errorf("sites %s, expected an outage's duration, and only the staleness that a site reports",
			apitypes.Marshal(sites))
	}
	if sites[1].Reason != "disk: no space left" || sites[0].MembershipHint != "dead" ||
		sites[2].MembershipHint != "alive" {
		t.Errorf("sites %+v lack the reason or SWIM's hints", sites)
	}
	f.nodes[2].config.Endpoint.SetIsolated(false)
	f.waitForStates(apitypes.SiteCurrent, apitypes.SiteBehind, apitypes.SiteCurrent)
}

func TestStatusDoesNotPassASiteThatHasJustStopped(t *testing.T) {
	t.Parallel()
	f := startFleet(t, 2, 1)
	f.waitForStates(apitypes.SiteCurrent, apitypes.SiteCurrent)
	f.nodes[1].config.Endpoint.SetIsolated(true)
	status, err := f.nodes[0].GetStatus(t.Context(), apitypes.StatusQuery{})
	if err != nil || status.Sites[1].State != apitypes.SiteUnreachable {
		t.Errorf("status %+v, %v, expected an unreachable site", status, err)
	}
}

func TestStatusDoesNotBlameSitesForItsOwnQueue(t *testing.T) {
	t.Parallel()
	f := startFleet(t, 2, 1)
	for range maxUnansweredCalls {
		f.nodes[0].unanswered <- struct{}{}
	}
	time.AfterFunc(pollTimeout+maxHold, func() { <-f.nodes[0].unanswered })
	status, err := f.nodes[0].GetStatus(t.Context(), apitypes.StatusQuery{})
	if err != nil || status.Sites[1].State != apitypes.SiteCurrent {
		t.Errorf("status %+v, %v, expected a current site", status, err)
	}
}

func TestStatusDoesNotBlameSitesForItsOwnHandshakes(t *testing.T) {
	t.Parallel()
	f := startFleet(t, 2, 1)
	remote := f.nodes[1].config.Endpoint
	remote.SetIsolated(true)
	// The site's handshake gets its turn once the first poll has timed out.
	start := time.Now()
	f.nodes[0].countHandshakes = func() uint64 {
		if time.Since(start) < pollTimeout {
			return 0
		}
		remote.SetIsolated(false)
		return minBacklogHandshakes
	}
	status, err := f.nodes[0].GetStatus(t.Context(), apitypes.StatusQuery{})
	if err != nil || status.Sites[1].State != apitypes.SiteCurrent {
		t.Errorf("status %+v, %v, expected a current site", status, err)
	}
}

func TestSiteCannotAnswerForAnother(t *testing.T) {
	t.Parallel()
	f := startFleet(t, 2, 2)
	f.applyBlock(f.chain.SealOps(system.Sites.Put("typo", system.Site{
		Name: "typo", Address: f.nodes[1].config.Endpoint.LocalAddress().String(),
	})), f.nodes...)
	result, err := f.nodes[0].VerifyState(t.Context(), everySite, false)
	if err != nil || result.Verdict != apitypes.VerdictIncomplete ||
		!strings.Contains(result.Sites[2].Reason, "node-1") {
		t.Errorf("result %+v, %v, expected an incomplete one that names node-1", result, err)
	}
}

func TestWaitNamesSitesBehindAndSharesPolls(t *testing.T) {
	t.Parallel()
	const requesterCount = 200
	f := startFleet(t, 3, 3)
	next := f.chain.SealOps(blocktest.Put("a", "1"))
	f.applyBlock(next, f.nodes[:2]...)
	f.waitForStates(apitypes.SiteCurrent, apitypes.SiteCurrent, apitypes.SiteCurrent)
	result, err := f.nodes[0].WaitIndex(f.withTimeout(50*time.Millisecond), apitypes.WaitQuery{Index: next.Index})
	if err != nil || result.Complete || result.ReachedCount != 2 || result.Behind[0].Name != "node-2" ||
		result.Behind[0].Reason != "applied index is 2" {
		t.Fatalf("result %+v, %v, expected node-2 behind", result, err)
	}
	result, err = f.nodes[0].WaitIndex(f.withTimeout(0), apitypes.WaitQuery{Index: 99})
	if err != nil || result.Complete || len(result.Behind) != 3 {
		t.Fatalf("result %+v, %v, expected every site behind a future index", result, err)
	}
	var requesters sync.WaitGroup
	for range requesterCount {
		requesters.Go(func() {
			result, err := f.nodes[0].WaitIndex(f.withTimeout(time.Minute), apitypes.WaitQuery{Index: next.Index})
			if !result.Complete {
				t.Errorf("result %+v, %v, expected a complete one", result, err)
			}
		})
	}
	f.applyBlock(next, f.nodes[2])
	requesters.Wait()
	if f.nodes[2].reportCount.Load() >= requesterCount/2 {
		t.Errorf("%d requesters caused %d polls of one site", requesterCount, f.nodes[2].reportCount.Load())
	}
}

func TestWaitCountsOnlyReadySitesOfTheCurrentHistory(t *testing.T) {
	t.Parallel()
	for name, adjust := range map[string]func(*apitypes.Status){
		"later history":    func(report *apitypes.Status) { report.History, report.AppliedIndex = 2, 1000 },
		"replaced history": func(report *apitypes.Status) { report.KnownHistory = 2 },
		"diverged":         func(report *apitypes.Status) { report.Ready = false },
	} {
		f := startFleet(t, 2, 2)
		f.nodes[1].adjustReport.Store(&adjust)
		query := apitypes.WaitQuery{Index: f.chain.Head.Index}
		for result := (apitypes.WaitResult{}); len(result.Behind) != 1 || !result.Behind[0].HasAnswered(); {
			var err error
			result, err = f.nodes[0].WaitIndex(f.withTimeout(waitRoundDuration), query)
			if err != nil || result.Complete {
				t.Fatalf("%s: result %+v, %v, expected node-1 behind", name, result, err)
			}
		}
	}
}

func TestVerifyCoversTheIndexAtItsOwnStart(t *testing.T) {
	t.Parallel()
	f := startFleet(t, 2, 2)
	first, second := f.chain.SealOps(blocktest.Put("a", "1")), f.chain.SealOps(blocktest.Put("a", "2"))
	f.applyBlock(first, f.nodes[0])
	current, err := f.nodes[0].loadRoster()
	if err != nil {
		t.Fatal(err)
	}
	for _, applied := range []*block.Block{first, second} {
		f.applyBlock(applied, f.nodes[0])
		// Each run waits for node-1, which lacks its index.
		if run, err := f.nodes[0].joinVerification(current, &selection{required: current.sites}, false); err != nil ||
			run.index != applied.Index {
			t.Fatalf("joined a run at index %d with error %v, expected index %d", run.index, err, applied.Index)
		}
	}
}

func TestVerifyDoesNotPassADivergedSite(t *testing.T) {
	t.Parallel()
	f := startFleet(t, 2, 2)
	f.nodes[1].adjustReport.Store(new(func(report *apitypes.Status) { report.Ready = false }))
	if result, err := f.nodes[0].VerifyState(t.Context(), everySite, false); err != nil ||
		result.Verdict != apitypes.VerdictIncomplete {
		t.Fatalf("result %+v, %v, expected the verdict incomplete", result, err)
	}
}

func TestVerifyDoesNotExcuseADivergedSiteThatIsBehind(t *testing.T) {
	t.Parallel()
	f := startFleet(t, 2, 2)
	f.applyBlock(f.chain.SealOps(blocktest.Put("a", "1")), f.nodes[0])
	f.nodes[1].adjustReport.Store(new(func(report *apitypes.Status) {
		report.Ready, report.NotReadyReason = false, apitypes.ReasonDiverged
	}))
	if result, err := f.nodes[0].VerifyState(t.Context(), apitypes.SiteSelector{MinPercent: 50}, false); err != nil ||
		result.Verdict != apitypes.VerdictDifferent || result.Sites[1].Reason != apitypes.ReasonDiverged {
		t.Fatalf("result %+v, %v, expected the verdict different", result, err)
	}
}

func TestVerifyComparesOneIndex(t *testing.T) {
	t.Parallel()
	f := startFleet(t, 3, 3)
	expectVerdicts := func(timeout time.Duration, expected string) {
		t.Helper()
		result, err := f.nodes[1].VerifyState(f.withTimeout(timeout), everySite, false)
		if err != nil ||
			fmt.Sprintf("%s: %s %s %s", result.Verdict, result.Sites[0].Verdict, result.Sites[1].Verdict,
				result.Sites[2].Verdict) != expected {
			t.Fatalf("result %+v, %v, expected %s", result, err, expected)
		}
	}
	f.applyBlock(f.chain.SealOps(blocktest.Put("a", "1")), f.nodes...)
	next := f.chain.SealOps(blocktest.Put("a", "2"))
	f.applyBlock(next, f.nodes[0])
	expectVerdicts(time.Minute, "equal: equal equal equal")

	f.applyBlock(next, f.nodes[1])
	expectVerdicts(2*time.Second, "incomplete: equal equal incomplete")

	f.applyBlock(next, f.nodes[2])
	fork := *f.chain
	f.applyBlock(f.chain.SealOps(blocktest.Put("b", "3")), f.nodes[0])
	f.applyBlock(fork.SealOps(blocktest.Put("b", "4")), f.nodes[1:]...)
	expectVerdicts(time.Minute, "different: equal different different")
}

func TestVerifySurvivesTimeoutOfAnEarlierCall(t *testing.T) {
	t.Parallel()
	f := startFleet(t, 2, 2)
	requireEqualVerdict := func() {
		result, err := f.nodes[0].VerifyState(t.Context(), everySite, false)
		if err != nil || result.Verdict != apitypes.VerdictEqual {
			t.Fatalf("result %+v, %v, expected the verdict equal", result, err)
		}
	}
	requireEqualVerdict()
	remote := f.nodes[1].config.Endpoint
	remote.SetIsolated(true)
	go func() {
		// The messages fill the send window, and the call fails with them after 5 s.
		for range 1000 {
			_ = f.nodes[0].config.Endpoint.SendMessage(remote.LocalAddress(), transport.ChannelFleet,
				make([]byte, 8<<10))
		}
		_, _ = f.nodes[0].config.Endpoint.Call(t.Context(), remote.LocalAddress(), transport.ChannelFleet, nil)
		remote.SetIsolated(false)
	}()
	time.Sleep(4500 * time.Millisecond)
	requireEqualVerdict()
}

func TestVerifyComparesPolicies(t *testing.T) {
	t.Parallel()
	f := startFleet(t, 2, 2)
	fork := *f.chain
	f.applyBlock(f.chain.SealOps(system.Freezes.Put("a", system.Freeze{Prefix: "a"})), f.nodes[0])
	f.applyBlock(fork.SealOps(system.Freezes.Put("b", system.Freeze{Prefix: "b"})), f.nodes[1])
	result, err := f.nodes[0].VerifyState(f.withTimeout(time.Minute), everySite, false)
	if err != nil || result.Verdict != apitypes.VerdictDifferent {
		t.Errorf("result %+v, %v, expected a difference", result, err)
	}
}

func TestScanVoterReadsAPastState(t *testing.T) {
	t.Parallel()
	f := startFleet(t, 2, 2)
	f.applyBlock(f.chain.SealOps(blocktest.Put("a/1", "old"), blocktest.Put("a/2", "old"), blocktest.Put("b", "old")),
		f.nodes[0])
	f.applyBlock(f.chain.SealOps(kv.DeletePrefix(kv.User, nil)), f.nodes[0])
	for limit := 1; limit <= 2; limit++ {
		items, hasMore, err := f.nodes[1].ScanVoter(t.Context(), 3, kv.PrefixRange([]byte("a/")), limit)
		if err != nil || len(items) != limit || hasMore != (limit == 1) || string(items[0].Value) != "old" {
			t.Errorf("limit %d: items %+v, more %t, %v", limit, items, hasMore, err)
		}
	}
}

func TestScanVoterValuesHasOwnersAndHiddenValues(t *testing.T) {
	t.Parallel()
	f := startFleet(t, 2, 2)
	entry := kv.Item{Key: []byte("a/1"), Value: []byte("entry"), ExpiresAt: 5, ElapsedDeadline: 6, IsPublished: true}
	values := versions.CombineValues(&entry, &kv.Item{Value: []byte("temporary"), ExpiresAt: 7}, false)
	visible := []kv.Op{versions.BuildPutOp(entry.Key, values.Visible)}
	ops, err := versions.AppendRecordOp(visible, entry.Key, &versions.Values{}, &values)
	testutil.RequireNoError(t, err)
	f.applyBlock(f.chain.SealOps(ops...), f.nodes[0])
	f.applyBlock(f.chain.SealOps(kv.DeletePrefix(kv.User, nil)), f.nodes[0])
	items, hasMore, err := f.nodes[1].ScanVoterValues(t.Context(), 3, kv.PrefixRange([]byte("a/")))
	if err != nil || hasMore || len(items) != 2 {
		t.Fatalf("items = %+v, hasMore = %t, error = %v, expected two values", items, hasMore, err)
	}
	for i, expected := range []*kv.Item{values.Visible, values.Hidden} {
		if !versions.IsSameValue(&items[i].Item, expected) || items[i].IsHidden != (i == 1) {
			t.Errorf("item %d = %+v, expected %+v", i, items[i], expected)
		}
	}
}

func FuzzDecoders(f *testing.F) {
	f.Add(encodeRequest(request{method: methodScan, index: 3, limit: 1, keys: kv.PrefixRange([]byte("a"))}))
	f.Add(appendReport(nil, time.Hour, apitypes.Status{Catchup: &apitypes.Catchup{}}))
	f.Add(wire.AppendList([]byte{1}, []kv.Item{{Key: []byte("a")}}, appendItem))
	f.Fuzz(func(t *testing.T, data []byte) {
		if decoded, err := decodeRequest(data); err == nil && decoded.method > methodContact {
			t.Errorf("accepted method %d", decoded.method)
		}
		if items, hasMore, err := decodePage(wire.NewReader(data), readItem); err == nil && hasMore && len(items) == 0 {
			t.Error("accepted a page that makes no progress")
		}
		if results, _ := decodeBatch(wire.Compress(data), readGatherResult); len(results) > maxBatchLength {
			t.Errorf("accepted a delivery of %d results", len(results))
		}
		observed, err := decodeReport(wire.NewReader(data), time.Now())
		if described := describeSite(enrolment{}, observed, time.Time{}); err == nil && *described.ReportAgeMs < 0 {
			t.Error("accepted a report from the future")
		}
		apitypes.Marshal(observed.report) // It panics on a value that JSON cannot hold.
	})
}

func TestSiteCannotAnswerInAnothersName(t *testing.T) {
	f := startFleet(t, 2, 1)
	impostor := f.nodes[1]
	impostor.config.Name = "node-2"
	address := impostor.config.Endpoint.LocalAddress().String()
	f.applyBlock(f.chain.SealOps(system.Sites.Put("node-2", system.Site{Name: "node-2", Address: address})), f.nodes[0])
	status, err := f.nodes[0].GetStatus(t.Context(),
		apitypes.StatusQuery{SiteSelector: apitypes.SiteSelector{Sites: []string{"node-2"}}})
	if err != nil || status.Sites[0].State != apitypes.SiteUnreachable ||
		!strings.Contains(status.Sites[0].Reason, `is called "node-1"`) {
		t.Errorf("sites = %+v, %v, expected that node-2 is unreachable", status.Sites, err)
	}
}
