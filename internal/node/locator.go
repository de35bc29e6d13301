package node

import (
	"github.com/hulvane/epilog/internal/model/peer"
	"github.com/hulvane/epilog/internal/node/roster"
)

// followMovedVoters returns the part that finds voters at their new addresses.
func (n *Node) followMovedVoters() part {
	config := roster.LocatorConfig{
		Registry: n.peerRegistry, Endpoint: n.endpoint, ListVoters: n.listLoggedVoters,
		ListPeers: func() map[string]peer.Info { return n.peerRegistry.ListPeers(n.membership.Members()) },
	}
	if n.voter != nil {
		config.LogAddresses = n.voter.consensus.ProposeAddresses
	}
	return n.repeatTask("follow moved voters", settingsInterval, roster.NewLocator(config).UpdateMoves)
}

func (n *Node) listLoggedVoters() (voters []roster.LoggedVoter) {
	if n.voter == nil {
		for _, voter := range n.peerRegistry.ListVoters() {
			voters = append(voters, roster.LoggedVoter{Name: voter.Name, Address: voter.Address})
		}
		return voters
	}
	for _, member := range n.voter.consensus.Status().Members {
		if !member.Learner {
			voters = append(voters, roster.LoggedVoter{ID: member.ID, Name: member.Name, Address: member.Address})
		}
	}
	return voters
}
