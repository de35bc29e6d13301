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
