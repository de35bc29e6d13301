package roster

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"math"
	"net/netip"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/hulvane/epilog/internal/base/syncutil/virtualtime"
	"github.com/hulvane/epilog/internal/model/kv"
	"github.com/hulvane/epilog/internal/model/peer"
	"github.com/hulvane/epilog/internal/model/system"
	"github.com/hulvane/epilog/internal/replication/membership"
	"github.com/hulvane/epilog/internal/service/servicetest"
	"github.com/hulvane/epilog/internal/transport"
	"github.com/hulvane/epilog/internal/transport/transporttest"
)

// newRegistry returns the Registry of the site "self" at address, after committing ops.
func newRegistry(t *testing.T, address string, resolve ResolveFunc, ops ...kv.Op) (*Registry, *servicetest.Node) {
	node := servicetest.Start(t, servicetest.Options{})
	if len(ops) > 0 {
		node.CommitOps(ops...)
	}
	return NewRegistry(Config{
		Self: system.Site{Name: "self", Address: address}, Store: node.Store,
		Resolve: resolve, Logger: slog.New(slog.DiscardHandler),
	}), node
}

func resolveFrom(records map[string]string) ResolveFunc {
	return func(_ context.Context, address string) ([]netip.AddrPort, error) {
		if record := records[address]; record != "" {
			return []netip.AddrPort{netip.MustParseAddrPort(record)}, nil
		}
		return nil, errors.New("no such host")
	}
}

func putSite(site system.Site) kv.Op { return system.Sites.Put(site.Name, site) }

func TestRevocationsApplyWhileTheNameServiceHangs(t *testing.T) {
	registry, node := newRegistry(t, "self.test:1", func(context.Context, string) ([]netip.AddrPort, error) {
		<-t.Context().Done()
		return nil, t.Context().Err()
	})
	var running sync.WaitGroup
	t.Cleanup(running.Wait)
	running.Go(func() { _ = registry.Run(t.Context()) })
	epoch := time.Unix(1e9, 0)
	node.CommitOps(
		putSite(system.Site{Name: "retired", Retired: true}),
		putSite(system.Site{Name: "renewed", RevokedBefore: epoch.Add(2)}),
		system.Revocations.Put("former", system.Revocation{Name: "former", IssuedBefore: epoch.Add(2)}),
		system.Revocations.Put(system.AllNodes, system.Revocation{Name: system.AllNodes, IssuedBefore: epoch}),
	)
	node.WaitUntil("the site is retired", func() bool {
		return registry.IsRevoked(transport.Identity{Name: "retired"})
	})
	for _, test := range []struct {
		name      string
		issuedAt  time.Duration
		isRevoked bool
	}{
		{"retired", 9, true}, {"renewed", 1, true}, {"renewed", 2, false}, {"former", 1, true}, {"former", 2, false},
		{"other", -1, true}, {"other", 0, false},
	} {
		identity := transport.Identity{Name: test.name, IssuedAt: epoch.Add(test.issuedAt)}
		if actual := registry.IsRevoked(identity); actual != test.isRevoked {
			t.Errorf("%+v: IsRevoked = %t", test, actual)
		}
	}
}

func TestReadmissionOverridesOnlyEarlierRemovals(t *testing.T) {
	removedAt := time.Unix(1e9, 0)
	registry, _ := newRegistry(t, "192.0.2.1:1", resolveFrom(nil),
		system.Revocation{}.Extend(system.Site{Name: "former"}, removedAt))
	for _, test := range []struct {
		issuedAt, readmittedAfter time.Time
		isRevoked                 bool
	}{
		{removedAt.Add(9), time.Time{}, true},
		{removedAt.Add(9), removedAt.Add(-1), true},
		{removedAt.Add(9), removedAt, false},
		{removedAt.Add(9), removedAt.Add(1), false},
		{removedAt.Add(-1), removedAt, true},
	} {
		if actual := registry.IsRevoked(transport.Identity{
			Name: "former", Role: peer.Voter, IssuedAt: test.issuedAt, ReadmittedAfter: test.readmittedAfter,
			ReadmissionIndex: math.MaxUint64,
		}); actual != test.isRevoked {
			t.Errorf("%+v: IsRevoked = %t", test, actual)
		}
	}
}

// A leader of the third release may date a second removal before the return, or leave the revocation unchanged.
func TestReadmissionDoesNotApplyBeyondItsIndex(t *testing.T) {
	removedAt := time.Unix(1e9, 0)
	revocation := system.Revocation{}.Extend(system.Site{Name: "former"}, removedAt)
	registry, node := newRegistry(t, "192.0.2.1:1", resolveFrom(nil), revocation)
	identity := transport.Identity{
		Name: "former", Role: peer.Voter, IssuedAt: removedAt.Add(9), ReadmittedAfter: removedAt.Add(9),
		ReadmissionIndex: node.Store.Head().Index,
	}
	if registry.IsRevoked(identity) {
		t.Error("IsRevoked = true at ReadmissionIndex")
	}
	node.CommitOps(revocation)
	if err := registry.reloadSnapshot(); err != nil || !registry.IsRevoked(identity) {
		t.Errorf("IsRevoked = false beyond ReadmissionIndex (error %v)", err)
	}
}

func TestFailedLookupKeepsThePreviousAddress(t *testing.T) {
	records := map[string]string{}
	registry, _ := newRegistry(t, "192.0.2.1:1", resolveFrom(records))
	voterAddress := registry.GetLeader().Address
	registry.ResolveNames(t.Context())
	if registry.CheckVoterNames() == nil || registry.GetConsensusAddress(voterAddress).IsValid() {
		t.Error("a name without a record has an address, or no error")
	}
	records[voterAddress] = "192.0.2.2:7000"
	registry.ResolveNames(t.Context())
	clear(records)
	registry.updateResolution(t.Context(), voterAddress)
	actual, err := registry.GetConsensusAddress(voterAddress), registry.CheckVoterNames()
	if actual.String() != "192.0.2.2:7001" || err != nil {
		t.Errorf("address = %v, error = %v, expected 192.0.2.2:7001", actual, err)
	}
}

func TestResolveAddressReusesAResultUpToMaxAge(t *testing.T) {
	const name = "site.test:1"
	records := map[string]string{}
	registry, _ := newRegistry(t, "192.0.2.1:1", resolveFrom(records))
	for i, step := range []struct {
		record   string
		maxAge   time.Duration
		expected string // Empty for an error.
	}{
		{"", time.Hour, ""},
		{"192.0.2.2:1", time.Hour, "192.0.2.2:1"},
		{"192.0.2.3:1", time.Hour, "192.0.2.2:1"},
		{"192.0.2.3:1", 0, "192.0.2.3:1"},
		{"", 0, "192.0.2.3:1"},
		{"", time.Hour, "192.0.2.3:1"},
		{"192.0.2.4:1", 0, "192.0.2.3:1"}, // No caller waits for a DNS server that has failed.
	} {
		records[name] = step.record
		actual, err := registry.ResolveAddress(t.Context(), name, step.maxAge)
		if (err != nil) != (step.expected == "") || err == nil && actual.String() != step.expected {
			t.Errorf("step %d: address = %v, error = %v, expected %q", i, actual, err, step.expected)
		}
	}
}

func TestListPeersPrefersALiveMembersUsableAddress(t *testing.T) {
	const enrolled = "192.0.2.2:1"
	registry, _ := newRegistry(t, "192.0.2.1:1", resolveFrom(nil),
		putSite(system.Site{Name: "site", Address: enrolled}),
		putSite(system.Site{Name: "retired", Address: enrolled, Retired: true}))
	for _, test := range []struct {
		name, advertised string
		isAlive          bool
		expected         string
	}{
		{"site", "192.0.2.3:1", true, "192.0.2.3:1"},
		{"site", "192.0.2.3:1", false, enrolled},
		{"site", "127.0.1.1:1", true, enrolled},
		{"site", "0.0.0.0:1", true, enrolled},
		{"unenrolled", "192.0.2.3:1", false, "192.0.2.3:1"},
		{"retired", "192.0.2.3:1", true, ""},
		{"self", "192.0.2.3:1", true, ""},
	} {
		info := peer.Info{Name: test.name, Address: netip.MustParseAddrPort(test.advertised)}
		actual := registry.ListPeers([]membership.Member{{Info: info, Alive: test.isAlive}})[test.name].Address
		if expected, _ := netip.ParseAddrPort(test.expected); actual != expected {
			t.Errorf("%+v: address = %v", test, actual)
		}
	}
}

func TestChooseBindingListensOnLoopbackOnlyForALocalCluster(t *testing.T) {
	const wildcard = "0.0.0.0:7400"
	for _, test := range []struct{ address, record, voterRecord, expected string }{
		{"127.0.0.1:7400", "", "", "127.0.0.1:7400"},
		{"localhost:7400", "127.0.0.1:7400", "", "127.0.0.1:7400"},
		{"self.test:7400", "127.0.0.1:7400", "127.0.0.1:1", "127.0.0.1:7400"},
		{"self.test:7400", "127.0.1.1:7400", "", wildcard},
		{"unresolved.test:7400", "", "127.0.0.1:1", wildcard},
	} {
		records := map[string]string{"voter-1.invalid:7000": test.voterRecord, test.address: test.record}
		registry, _ := newRegistry(t, test.address, resolveFrom(records))
		registry.ResolveNames(t.Context())
		binding, err := registry.ChooseBinding()
		if err != nil || binding.Listen.String() != test.expected ||
			(binding.Reason != "") != (test.expected == wildcard) {
			t.Errorf("%+v: binding = %+v, error = %v", test, binding, err)
		}
	}
}

func TestCloneNeedsTwoRunningProcesses(t *testing.T) {
	virtualtime.RunTest(t, testCloneNeedsTwoRunningProcesses)
}

func testCloneNeedsTwoRunningProcesses(t *testing.T) {
	network, detector := transporttest.NewNetwork(t), NewCloneDetector()
	local := network.Listen("local", peer.Replica)
	var addresses []netip.AddrPort
	for _, name := range []string{"cloned", "cloned", "moved", "successor"} {
		endpoint := network.Listen(name, peer.Replica)
		ServeInstanceID(endpoint, name, func() bool { return true })
		addresses = append(addresses, endpoint.LocalAddress())
	}
	// Another node has taken over the previous address of "moved".
	for i, name := range []string{"cloned", "cloned", "moved", "moved"} {
		detector.RecordSession(transport.Identity{Name: name, Address: addresses[i]})
	}
	expected := []string{fmt.Sprintf("cloned identity: cloned runs at %v", addresses[:2])}
	if actual := detector.findClones(t.Context(), local); !slices.Equal(actual, expected) {
		t.Errorf("alarms = %q, expected %q", actual, expected)
	}
}

func TestRaftMemberIsResolvedBeforeTheLogNamesIt(t *testing.T) {
	registry, _ := newRegistry(t, "192.0.2.1:1", resolveFrom(map[string]string{"new.test:7400": "192.0.2.6:7400"}))
	members := []string{"192.0.2.2:7400", "new.test:7400"}
	before := fmt.Sprint(registry.TrackRaftMembers(members))
	registry.ResolveNames(t.Context())
	after := fmt.Sprint(registry.TrackRaftMembers(members))
	if before != "[192.0.2.2:7401 invalid AddrPort]" || after != "[192.0.2.2:7401 192.0.2.6:7401]" {
		t.Errorf("addresses = %s before the lookup and %s after it", before, after)
	}
}

func TestFailedSiteLookupIsRetriedWithBackoff(t *testing.T) {
	const address = "site.test:7400"
	records := map[string]string{}
	registry, _ := newRegistry(t, "192.0.2.1:1", resolveFrom(records),
		putSite(system.Site{Name: "site", Address: address}))
	isDueAfter := func(age time.Duration) bool {
		cached := registry.getResolution(address)
		cached.attemptedAt = time.Now().Add(-age)
		registry.resolutions.Store(address, cached)
		return slices.Contains(registry.listDueSites(), address)
	}
	registry.ResolveNames(t.Context())
	if !isDueAfter(3 * time.Second) {
		t.Error("no lookup is due 3 s after the first failure")
	}
	for range 100 {
		registry.updateResolution(t.Context(), address)
	}
	if isDueAfter(3*time.Second) || !isDueAfter(61*time.Second) {
		t.Error("the retry delay after many failures is not between 3 s and 61 s")
	}
	records[address] = "192.0.2.2:7400"
	registry.ResolveNames(t.Context())
	if !registry.getResolution(address).address.IsValid() || isDueAfter(30*time.Minute) {
		t.Error("the retry cached no address for siteLifetime")
	}
}
