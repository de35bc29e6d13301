package recovery_test

import (
	"context"
	"errors"
	"net/netip"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/hulvane/epilog/internal/base/testutil"
	"github.com/hulvane/epilog/internal/cli/bundle"
	"github.com/hulvane/epilog/internal/cli/devcluster"
	"github.com/hulvane/epilog/internal/model/system"
	"github.com/hulvane/epilog/internal/node/roster"
	"github.com/hulvane/epilog/test/testcluster"
)

// No voter is left at a logged address, so the voters can find each other only through the site.
func TestWritesResumeAfterEveryVoterChangesItsAddress(t *testing.T) {
	t.Parallel()
	newPort := testcluster.ReservePorts(t)
	cluster := testcluster.Start(t, 3, 1)
	voters, site := cluster.Nodes[:3], cluster.Nodes[3]
	cluster.Environment = append(cluster.Environment, "EPILOG_ENDPOINTS="+site.HTTP)
	waitForWrite(t, cluster, "before")
	waitForPromotions(t, cluster)
	for i, voter := range voters {
		changeAddress(voter, newPort+2*i)
	}
	requireConfirmation(t, cluster, site, voters...)
	waitForWrite(t, cluster, "moved")
	connection := cluster.NewClient(site)
	testcluster.WaitUntil(t, "the members have their new addresses", func() bool {
		members, err := connection.ListMembers(t.Context())
		for i, member := range members {
			if member.Address != voters[i].Peer {
				return false
			}
		}
		return err == nil && len(members) == len(voters)
	})
	waitForWrite(t, cluster, "logged")

	// The bundles in the deployment directory still have the first addresses.
	deployment := filepath.Join(getConfigPath(site), "..", "..", "..")
	cluster.RequireSuccess("site", "add", "new", "--address", testcluster.FormatAddress(newPort+6), "--dir", deployment)
	foreign := filepath.Join(t.TempDir(), "deployment")
	testutil.RequireNoError(t, bundle.Init(foreign, bundle.Layout{
		Voters: []system.Site{{Name: voters[0].Name, Address: voters[0].Peer}},
	}))
	cluster.RequireExit(1, "belongs to cluster",
		"site", "add", "refused", "--address", testcluster.FormatAddress(newPort+7), "--dir", foreign)

	// The addresses are logged, so a bare majority restarts without the site and without a new agreement.
	killNodes(cluster)
	testcluster.StartNodes(t, voters[:2]...)
	cluster.Environment = append(cluster.Environment, "EPILOG_ENDPOINTS="+voters[0].HTTP)
	waitForWrite(t, cluster, "restarted")
	cluster.RequireExit(0, "value", "get", "before")
}

// The stopped voter could be in contact with another process at the old address, so two of three do not suffice.
func TestMovedVoterDoesNotVoteWhileAnotherVoterIsDown(t *testing.T) {
	t.Parallel()
	newPort := testcluster.ReservePorts(t)
	cluster := testcluster.Start(t, 3, 0)
	running, stopped, moved := cluster.Nodes[0], cluster.Nodes[1], cluster.Nodes[2]
	cluster.Environment = append(cluster.Environment, "EPILOG_ENDPOINTS="+running.HTTP)
	waitForPromotions(t, cluster)
	stopped.Kill()
	changeAddress(moved, newPort)
	testutil.RequireNoError(t, moved.Start())
	testcluster.WaitUntil(t, "the running voter has found the moved one", func() bool {
		log, _ := os.ReadFile(running.LogPath)
		return strings.Contains(string(log), "a voter has moved")
	})
	ctx, cancel := context.WithTimeout(t.Context(), 3*time.Second)
	defer cancel()
	if index, err := cluster.NewClient(running).Put(ctx, "early", []byte("value")); err == nil {
		t.Fatalf("Put committed at index %d, expected no majority", index)
	}
	testcluster.StartNodes(t, stopped)
	testcluster.WaitUntil(t, "the moved voter has its new address", func() bool {
		return strings.Contains(cluster.RunCommand("member", "list").Stdout, moved.Peer)
	})
	waitForWrite(t, cluster, "agreed")
}

func TestSiteWritesAfterTheOnlyVoterChangesItsAddress(t *testing.T) {
	t.Parallel()
	newPort := testcluster.ReservePorts(t)
	cluster := testcluster.Start(t, 1, 1)
	cluster.Environment = append(cluster.Environment, "EPILOG_ENDPOINTS="+cluster.Nodes[1].HTTP)
	changeAddress(cluster.Nodes[0], newPort)
	requireConfirmation(t, cluster, cluster.Nodes[1], cluster.Nodes[0])
	waitForWrite(t, cluster, "moved")
	testcluster.WaitUntil(t, "the voter has its new address", func() bool {
		return strings.Contains(cluster.RunCommand("member", "list").Stdout, cluster.Nodes[0].Peer)
	})
}

func TestCheckRefusesTheUnconfirmedAddressOfTheOnlyVoter(t *testing.T) {
	t.Parallel()
	newAddress := testcluster.FormatAddress(testcluster.ReservePorts(t))
	cluster := testcluster.Start(t, 1, 0)
	voter := cluster.Nodes[0]
	waitForWrite(t, cluster, "before")
	buildArguments := func(address string, command ...string) []string {
		return append(command,
			"--config", getConfigPath(voter), "--data-dir", voter.DataDirectory, "--address", address)
	}
	cluster.RequireSuccess(buildArguments(voter.Peer, "voter", "--check")...)
	cluster.RequireExit(1, "confirm-move", buildArguments(newAddress, "voter", "--check")...)
	cluster.RequireSuccess(buildArguments(newAddress, "member", "confirm-move")...)
	cluster.RequireSuccess(buildArguments(newAddress, "voter", "--check")...)

	// The voter logs the address and deletes the confirmation, so the next check relies on the log.
	changeAddress(voter, int(netip.MustParseAddrPort(newAddress).Port()))
	testcluster.StartNodes(t, voter)
	testcluster.WaitUntil(t, "the confirmation is deleted", func() bool {
		_, err := os.Stat(filepath.Join(voter.DataDirectory, roster.ConfirmationFileName))
		return errors.Is(err, os.ErrNotExist)
	})
	cluster.RequireSuccess(buildArguments(newAddress, "voter", "--check")...)
}

// A voter without its data directory is a learner before the others have found it.
func TestEmptiedVoterMovesAndReturnsToItsFirstAddress(t *testing.T) {
	t.Parallel()
	newPort := testcluster.ReservePorts(t)
	cluster := testcluster.Start(t, 3, 0)
	running, moved := cluster.Nodes[0], cluster.Nodes[2]
	cluster.Environment = append(cluster.Environment, "EPILOG_ENDPOINTS="+running.HTTP)
	waitForPromotions(t, cluster)
	for _, port := range []int{newPort, int(netip.MustParseAddrPort(moved.Peer).Port())} {
		changeAddress(moved, port)
		testutil.RequireNoError(t, errors.Join(os.RemoveAll(moved.DataDirectory), moved.Start()))
		testcluster.WaitUntil(t, "the voter votes at "+moved.Peer, func() bool {
			status, err := cluster.NewClient(moved).GetStatus(t.Context())
			return err == nil && status.IsVoting &&
				strings.Contains(cluster.RunCommand("member", "list").Stdout, moved.Peer)
		})
	}
}

func TestVoterWithADamagedMovesFileRejoins(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, 3, 0)
	damaged := cluster.Nodes[2]
	waitForPromotions(t, cluster)
	connection := cluster.NewClient(cluster.Nodes[0])
	before, err := connection.ListMembers(t.Context())
	testutil.RequireNoError(t, err)
	damaged.Kill()
	testutil.RequireNoError(t, os.WriteFile(filepath.Join(damaged.DataDirectory, roster.MovesFileName), nil, 0o600))
	testcluster.StartNodes(t, damaged)
	testcluster.WaitUntil(t, "the voter votes under a new ID", func() bool {
		members, err := connection.ListMembers(t.Context())
		return err == nil && !members[2].Learner && members[2].ID != before[2].ID
	})
}

// requireConfirmation starts the moved voters, which look like copies, and confirms their move once it is
// clear that they commit nothing without that.
func requireConfirmation(
	t *testing.T, cluster *testcluster.Cluster, site *devcluster.Node, voters ...*devcluster.Node,
) {
	t.Helper()
	for _, voter := range voters {
		testutil.RequireNoError(t, voter.Start())
	}
	for _, voter := range voters {
		testcluster.WaitUntil(t, voter.Name+" has found the others and asks for a confirmation", func() bool {
			log, _ := os.ReadFile(voter.LogPath)
			status, err := cluster.NewClient(voter).GetStatus(t.Context())
			return err == nil && strings.Contains(strings.Join(status.Alarms, ""), "confirm-move") &&
				strings.Count(string(log), "a voter has moved") >= len(voters)-1
		})
	}
	ctx, cancel := context.WithTimeout(t.Context(), 4*time.Second)
	defer cancel()
	if index, err := cluster.NewClient(voters[0], site).Put(ctx, "early", []byte("value")); err == nil {
		t.Fatalf("Put committed at index %d, expected no leader without a confirmation", index)
	}
	for _, voter := range voters {
		cluster.RequireSuccess("member", "confirm-move", "--config", getConfigPath(voter),
			"--data-dir", voter.DataDirectory, "--address", voter.Peer)
	}
	readyContext, cancelReady := context.WithTimeout(t.Context(), testcluster.Timeout)
	defer cancelReady()
	for _, voter := range voters {
		testutil.RequireNoError(t, voter.WaitReady(readyContext))
	}
}

// changeAddress kills voter, and makes its next start use port.
func changeAddress(voter *devcluster.Node, port int) {
	voter.Kill()
	voter.Peer = testcluster.FormatAddress(port)
	voter.Command = testcluster.ReplaceFlags(voter.Command, "--address", voter.Peer)
}

func waitForWrite(t *testing.T, cluster *testcluster.Cluster, key string) {
	t.Helper()
	testcluster.WaitUntil(t, "a write of "+key+" commits", func() bool {
		return cluster.RunCommand("put", key, "value").ExitCode == 0
	})
}

func waitForPromotions(t *testing.T, cluster *testcluster.Cluster) {
	t.Helper()
	testcluster.WaitUntil(t, "no member is a learner", func() bool {
		result := cluster.RunCommand("member", "list")
		return result.ExitCode == 0 && !strings.Contains(result.Stdout, "learner")
	})
}
