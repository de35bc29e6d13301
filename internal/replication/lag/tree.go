package lag

import (
	"net/netip"
	"slices"
	"strings"

	"github.com/cespare/xxhash/v2"

	"github.com/hulvane/epilog/internal/model/peer"
)

// pairFanIn is the number of child pairs of each pair. A region of 150 replicas is three
// hops deep, and one of 10,000 is five.
const pairFanIn = 8

// selectRecipients returns the addresses to which self reports. peers excludes self.
func selectRecipients(self peer.Info, peers []peer.Info) (recipients []netip.AddrPort) {
	var voters, predecessors []peer.Info
	for _, candidate := range peers {
		if candidate.Role == peer.Voter {
			voters = append(voters, candidate)
		} else if candidate.Region == self.Region && compareRanks(candidate, self) < 0 {
			predecessors = append(predecessors, candidate)
		}
	}
	selected := voters
	if pairIndex := len(predecessors) / 2; pairIndex > 0 {
		slices.SortFunc(predecessors, compareRanks)
		selected = predecessors[(pairIndex-1)/pairFanIn*2:][:2]
	}
	for _, recipient := range selected {
		recipients = append(recipients, recipient.Address)
	}
	return recipients
}

func compareRanks(a, b peer.Info) int {
	switch hashA, hashB := xxhash.Sum64String(a.Name), xxhash.Sum64String(b.Name); {
	case hashA < hashB:
		return -1
	case hashA > hashB:
		return 1
	default:
		return strings.Compare(a.Name, b.Name)
	}
}
