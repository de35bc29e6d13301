package restore

import (
	"errors"
	"net"
	"net/netip"
	"path/filepath"
	"testing"

	"github.com/hulvane/epilog/internal/base/testutil"
	"github.com/hulvane/epilog/internal/cli/bundle"
	"github.com/hulvane/epilog/internal/model/peer"
	"github.com/hulvane/epilog/internal/model/system"
	"github.com/hulvane/epilog/internal/node"
)

func TestCopiedBundleDoesNotAccountForItsVoter(t *testing.T) {
	silent, err := net.ListenUDP("udp", net.UDPAddrFromAddrPort(netip.MustParseAddrPort("127.0.0.1:0")))
	testutil.RequireNoError(t, err)
	defer silent.Close()
	consensusAddress := netip.MustParseAddrPort(silent.LocalAddr().String())
	voter := system.Site{Name: "voter-1", Address: netip.AddrPortFrom(consensusAddress.Addr(),
		consensusAddress.Port()-1).String()}
	deployment := filepath.Join(t.TempDir(), "deployment")
	testutil.RequireNoError(t, bundle.Init(deployment, bundle.Layout{Voters: []system.Site{voter}}))
	plan := &Plan{History: 777, Voters: []system.Site{voter}, FormerVoters: []string{voter.Address}}
	config := node.Config{
		BundleDirectory: bundle.BuildPath(deployment, voter.Name), DataDirectory: t.TempDir(), Address: voter.Address,
	}
	testutil.RequireNoError(t, plan.CheckClusterStopped(t.Context(), config))

	isLocalAddress = func(netip.Addr) bool { return false }
	defer func() { isLocalAddress = peer.IsLocalAddress }()
	if err := plan.CheckClusterStopped(t.Context(), config); !errors.Is(err, ErrClusterMayRun) {
		t.Errorf("error = %v on a host without the voter's address, expected ErrClusterMayRun", err)
	}
}

func TestVotersWithoutAnAddressMayStillRun(t *testing.T) {
	// The resolver rejects an empty label without a query.
	voters := []system.Site{
		{Name: "voter-1", Address: "127.0.0.1:7400"}, {Name: "voter-2", Address: "127.0.0.1:7402"},
		{Name: "voter-3", Address: "127.0.0.1:7404"},
	}
	deployment := filepath.Join(t.TempDir(), "deployment")
	testutil.RequireNoError(t, bundle.Init(deployment, bundle.Layout{Voters: voters}))
	voters[1].Address, voters[2].Address = "voter-2..test:7400", "voter-3..test:7400"
	config := node.Config{
		BundleDirectory: bundle.BuildPath(deployment, "voter-1"), DataDirectory: t.TempDir(),
		Address: voters[0].Address,
	}
	for voterCount, expected := range map[int]error{2: nil, 3: ErrClusterMayRun} {
		plan := &Plan{History: 777, Voters: voters[:voterCount], FormerVoters: listAddresses(voters[:voterCount])}
		if err := plan.CheckClusterStopped(t.Context(), config); !errors.Is(err, expected) {
			t.Errorf("error = %v with %d unresolved voters of %d, expected %v", err, voterCount-1, voterCount, expected)
		}
	}
}
