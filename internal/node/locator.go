package node

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"time"

	"github.com/hulvane/epilog/internal/consensus"
	"github.com/hulvane/epilog/internal/model/peer"
	"github.com/hulvane/epilog/internal/node/roster"
)

// announcementDelay is how long a voter hears no leader before it announces its address. It exceeds an election.
const announcementDelay = 2 * time.Second

// followMovedVoters returns the part that finds voters at their new addresses.
func (n *Node) followMovedVoters() part {
	config := roster.LocatorConfig{
		Registry: n.peerRegistry, Endpoint: n.endpoint, ListVoters: n.listLoggedVoters,
		ListPeers: func() map[string]peer.Info { return n.peerRegistry.ListPeers(n.membership.Members()) },
	}
	if n.voter == nil {
		return n.repeatTask("follow moved voters", settingsInterval, roster.NewLocator(config).UpdateMoves)
	}
	config.LogAddresses = n.voter.proposeAddresses
	config.IsLeaderSilent = func() bool { return n.voter.consensus.Status().LeaderSilence > announcementDelay }
	locator := roster.NewLocator(config)
	n.voter.locator.Store(locator)
	return n.repeatTask("follow moved voters", settingsInterval, func(ctx context.Context) error {
		return errors.Join(n.peerRegistry.UpdateHeldAddress(n.config.DataDirectory, n.config.ListenAddress),
			locator.UpdateMoves(ctx), n.checkMoveConfirmation())
	})
}

// checkMoveConfirmation returns an error while the local voter waits for `epilog member confirm-move`.
func (n *Node) checkMoveConfirmation() error {
	if n.peerRegistry.HasLeftHost() {
		return n.buildLeftHostError()
	}
	if locator := n.voter.locator.Load(); locator == nil || !locator.NeedsConfirmation() {
		return nil
	}
	return fmt.Errorf("this voter has a new address, %s, and most voters are not at their recorded ones; if they have "+
		"moved and no original still runs, run `epilog member confirm-move` on each moved voter", n.config.Address)
}

func (n *Node) buildLeftHostError() error {
	return fmt.Errorf("the only voter's host had the address %s, and this host lacks it, so the voter may be a copy "+
		"and elects no leader; if it has moved behind NAT and no original still runs, run "+
		"`epilog member confirm-move`", n.config.Address)
}

// checkOnlyVoterAddress returns an error if the voter, which may be running, would elect no leader after a start with
// config. An earlier release did not log the new address of an only voter, so its upgrade needs the confirmation.
func (n *Node) checkOnlyVoterAddress() error {
	only, isFound := consensus.FindOnlyVoter(n.config.buildConsensusPaths())
	if !isFound || only.Name != n.credentials.Name() {
		return nil
	}
	ctx, cancel := context.WithTimeout(context.Background(), startResolveTimeout)
	defer cancel()
	if roster.WouldLeaveHost(ctx, n.config.DataDirectory, n.config.Address, n.config.ListenAddress) {
		return n.buildLeftHostError()
	}
	if !roster.NeedsMoveConfirmation(ctx, n.config.DataDirectory, n.config.Address, only.Address) {
		return nil
	}
	return fmt.Errorf("the only voter has the address %s, but %s in its log, so it would elect no leader; "+
		"if it has moved and no original still runs, first run `epilog member confirm-move`",
		n.config.Address, only.Address)
}

// ConfirmMove lets the voter, which may be running, count toward a majority at config.Address.
func ConfirmMove(config Config) error {
	if _, _, err := peer.SplitAddress(config.Address); err != nil {
		return err
	}
	if _, err := os.Stat(filepath.Join(config.DataDirectory, RaftDirectoryName)); err != nil {
		return fmt.Errorf("%s is not the data directory of a voter: %w", config.DataDirectory, err)
	}
	return roster.ConfirmMove(config.DataDirectory, config.Address)
}

func (n *Node) loadMoves() error {
	n.peerRegistry.LoadHeldAddress(n.config.DataDirectory, n.config.ListenAddress, func() bool {
		only, isFound := consensus.FindOnlyVoter(n.config.buildConsensusPaths())
		return isFound && only.Name == n.self.Name
	})
	return n.peerRegistry.LoadMoves(filepath.Join(n.config.DataDirectory, roster.MovesFileName), func() error {
		return consensus.RevokeID(n.config.buildConsensusPaths())
	})
}

func (v *voter) proposeAddresses(moved []roster.LoggedVoter) {
	members := make([]consensus.Member, len(moved))
	for i, voter := range moved {
		members[i] = consensus.Member{ID: voter.ID, Name: voter.Name, Address: voter.Address}
	}
	v.consensus.ProposeAddresses(members)
}

func (n *Node) listLoggedVoters() (voters []roster.LoggedVoter) {
	if n.voter == nil {
		for _, voter := range n.peerRegistry.ListVoters() {
			voters = append(voters, roster.LoggedVoter{Name: voter.Name, Address: voter.Address})
		}
		return voters
	}
	for _, member := range n.voter.consensus.Status().Members {
		voters = append(voters, roster.LoggedVoter{
			ID: member.ID, Name: member.Name, Address: member.Address, IsLearner: member.Learner,
		})
	}
	return voters
}
