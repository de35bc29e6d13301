package roster

import (
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"maps"
	"math/rand/v2"
	"net/netip"
	"slices"
	"sync"
	"time"

	"github.com/hulvane/epilog/internal/model/peer"
	"github.com/hulvane/epilog/internal/transport"
)

const (
	// locateTimeout covers a handshake and a call on the longest path.
	locateTimeout = 2 * time.Second
	// minSilentRounds is how many rounds in a row a voter must answer at a new address and not at its current one.
	minSilentRounds = 2
	// A moved voter announces itself to announcedSiteCount random sites in each round, and they remember
	// it for announcementLifetime. Two moved voters then find a common site among 1,000 within a few rounds.
	announcedSiteCount, announcementLifetime = 16, 15 * time.Second
	// maxAddressLength covers the longest host name and a port.
	maxAddressLength = 260
)

// LocatorConfig configures a Locator.
type LocatorConfig struct {
	Registry *Registry
	Endpoint *transport.Endpoint
	// ListVoters returns the voters without the learners: from Raft on a voter, and from the roster on a site.
	ListVoters func() []LoggedVoter
	// ListPeers returns the result of Registry.ListPeers.
	ListPeers func() map[string]peer.Info
	// LogAddresses is nil on a site. On the leader it proposes the new addresses, which are keyed by Raft ID.
	LogAddresses func(addresses map[uint64]string)
}

// Locator finds the voters that were restarted with a new address. It sends nothing while none was.
//
// Such a voter announces its address to the other voters and to some sites, which pass it on to other moved
// voters. That is only a hint. A node records a move if the voter's certificate answers at the new address,
// names that address as its own, and no longer answers at the current one.
//
// Invariant: no two voters exchange Raft messages with different processes of a third. The process at the
// old address may only be cut off, so a voter first excludes it, durably, and uses the new address only
// after every other voter has reported the same exclusion. With a mere majority, the remaining voter could
// win an election with the old process's vote, in a term in which the new process votes for another.
type Locator struct {
	config LocatorConfig
	// previousVoters and silentRounds belong to UpdateMoves.
	previousVoters []LoggedVoter
	silentRounds   map[string]int

	mutex         sync.Mutex
	announcements map[string]announcement
}

type announcement struct {
	address    string
	receivedAt time.Time
}

// locationReport answers a call on transport.ChannelLocation, whose request is an announced address or empty.
type locationReport struct {
	// Address is the responder's configured host:port.
	Address string
	// Announced holds the recent announcements that the responder has received, by voter name.
	Announced map[string]string
	// Locations holds the only address at which the responder accepts each voter, by name.
	Locations map[string]string
}

// NewLocator returns a Locator that answers its peers from now on.
func NewLocator(config LocatorConfig) *Locator {
	l := &Locator{config: config, announcements: map[string]announcement{}}
	config.Endpoint.HandleCalls(transport.ChannelLocation, l.serveReport)
	return l
}

func (l *Locator) serveReport(_ context.Context, from transport.Identity, request []byte) ([]byte, error) {
	if from.Role == peer.Voter && len(request) > 0 && len(request) <= maxAddressLength {
		l.mutex.Lock()
		l.announcements[from.Name] = announcement{address: string(request), receivedAt: time.Now()}
		l.mutex.Unlock()
	}
	return json.Marshal(locationReport{
		Address: l.config.Registry.config.Self.Address, Announced: l.listAnnouncements(),
		Locations: listLocations(l.config.ListVoters(), *l.config.Registry.moves.Load()),
	})
}

func (l *Locator) listAnnouncements() map[string]string {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	addresses := map[string]string{}
	for name, received := range l.announcements {
		if time.Since(received.receivedAt) < announcementLifetime {
			addresses[name] = received.address
		}
	}
	return addresses
}

func listLocations(voters []LoggedVoter, moves moveSet) map[string]string {
	locations := map[string]string{}
	for _, voter := range voters {
		locations[voter.Name] = voter.Address
		if recorded, hasMoved := moves[voter.Name]; hasMoved {
			locations[voter.Name] = recorded.To
		}
	}
	return locations
}

// UpdateMoves runs one round. It must not be called concurrently.
func (l *Locator) UpdateMoves(ctx context.Context) error {
	registry, voters, moves := l.config.Registry, l.config.ListVoters(), moveSet{}
	for name, recorded := range *registry.moves.Load() {
		// A move outlasts the change of the log by one round, in which Raft takes over the logged address.
		hasReturned := recorded.IsAgreed && recorded.To == recorded.From.Address
		if slices.Contains(voters, recorded.From) && !hasReturned || !slices.Equal(voters, l.previousVoters) {
			moves[name] = recorded
		}
	}
	l.previousVoters = voters
	self, hints, locations := registry.config.Self, l.listAnnouncements(), listLocations(voters, moves)
	var announced []byte
	if logged, isVoter := locations[self.Name]; isVoter && registry.hasLeftAddress(logged) {
		announced = []byte(self.Address)
	}
	delete(locations, self.Name)
	if announced == nil && len(moves) == 0 && len(hints) == 0 {
		l.silentRounds = nil
		return registry.storeMoves(moves)
	}

	// These reports are younger than every recorded move. Two voters thus cannot agree on different addresses.
	reports := l.fetchVoterReports(ctx, locations, announced)
	l.markAgreedMoves(moves, locations, reports)
	if announced != nil && (len(reports) < len(locations) || len(moves) > 0 || len(locations) == 0) {
		maps.Copy(hints, l.announceToSites(ctx, announced))
		maps.Copy(hints, l.listAnnouncements())
	}
	for name, recorded := range moves {
		hints[name] = cmp.Or(hints[name], recorded.From.Address) // A voter that returns there announces nothing.
	}
	maps.DeleteFunc(hints, func(name, address string) bool {
		_, hasAnswered := reports[name]
		return hasAnswered || locations[name] == "" || locations[name] == address
	})
	l.recordNewMoves(moves, voters, hints, l.fetchVoterReports(ctx, hints, announced))
	if err := registry.storeMoves(moves); err != nil || l.config.LogAddresses == nil {
		return err
	}
	addresses := map[uint64]string{}
	for _, voter := range voters {
		if recorded := moves[voter.Name]; recorded.IsAgreed && recorded.From == voter {
			addresses[voter.ID] = recorded.To
		} else if voter.Name == self.Name && announced != nil && len(reports) > 0 &&
			isUnanimous(self.Name, self.Address, locations, reports) {
			addresses[voter.ID] = self.Address
		}
	}
	l.config.LogAddresses(addresses)
	return nil
}

func (l *Locator) markAgreedMoves(moves moveSet, others map[string]string, reports map[string]locationReport) {
	for name, recorded := range moves {
		if !recorded.IsAgreed && isUnanimous(name, recorded.To, others, reports) {
			recorded.IsAgreed = true
			moves[name] = recorded
			l.config.Registry.config.Logger.Info("the voters agree on a new address",
				"voter", name, "address", recorded.To)
		}
	}
}

// isUnanimous reports whether each voter in others, except the one called name, has that voter at address.
func isUnanimous(name, address string, others map[string]string, reports map[string]locationReport) bool {
	for other := range others {
		if other != name && reports[other].Locations[name] != address {
			return false
		}
	}
	return true
}

// recordNewMoves takes the hints for the voters that did not answer at their current address, and the
// reports from the hinted addresses.
func (l *Locator) recordNewMoves(
	moves moveSet, voters []LoggedVoter, hints map[string]string, reports map[string]locationReport,
) {
	silentRounds := map[string]int{}
	for _, voter := range voters {
		report, hasAnswered := reports[voter.Name]
		if !hasAnswered || report.Address != hints[voter.Name] {
			continue
		}
		if silentRounds[voter.Name] = l.silentRounds[voter.Name] + 1; silentRounds[voter.Name] >= minSilentRounds {
			// A site counts no votes, so it needs no agreement.
			moves[voter.Name] = move{From: voter, To: report.Address, IsAgreed: l.config.LogAddresses == nil}
			l.config.Registry.config.Logger.Info("a voter has moved, and votes once all other voters have found it",
				"voter", voter.Name, "from", voter.Address, "to", report.Address)
		}
	}
	l.silentRounds = silentRounds
}

// fetchVoterReports returns, by name, the reports of the voters that answer at their host:port in addresses.
func (l *Locator) fetchVoterReports(
	ctx context.Context, addresses map[string]string, announced []byte,
) map[string]locationReport {
	return l.fetchReports(ctx, slices.Collect(maps.Keys(addresses)), peer.Voter, announced,
		func(ctx context.Context, name string) (netip.AddrPort, error) {
			return l.config.Registry.ResolveAddress(ctx, addresses[name], raftLifetime)
		})
}

// announceToSites returns the announcements of other voters that the chosen sites have received.
func (l *Locator) announceToSites(ctx context.Context, announced []byte) map[string]string {
	sites := l.config.ListPeers()
	maps.DeleteFunc(sites, func(_ string, info peer.Info) bool { return info.Role == peer.Voter })
	names := slices.Collect(maps.Keys(sites))
	rand.Shuffle(len(names), func(i, j int) { names[i], names[j] = names[j], names[i] })
	hints := map[string]string{}
	for _, report := range l.fetchReports(ctx, names[:min(len(names), announcedSiteCount)], peer.Replica, announced,
		func(_ context.Context, name string) (netip.AddrPort, error) { return sites[name].Address, nil }) {
		maps.Copy(hints, report.Announced)
	}
	return hints
}

// fetchReports calls the nodes in parallel. It accepts a report only from a certificate with that name and role.
func (l *Locator) fetchReports(ctx context.Context, names []string, role peer.Role, announced []byte,
	resolveAddress func(ctx context.Context, name string) (netip.AddrPort, error),
) map[string]locationReport {
	ctx, cancel := context.WithTimeout(ctx, locateTimeout)
	defer cancel()
	var mutex sync.Mutex
	var calls sync.WaitGroup
	reports := map[string]locationReport{}
	for _, name := range names {
		checkResponder := func(responder transport.Identity) error {
			if responder.Name != name || responder.Role != role {
				return fmt.Errorf("the responder is not the %s called %s", role, name)
			}
			return nil
		}
		calls.Go(func() {
			address, err := resolveAddress(ctx, name)
			if err != nil {
				return
			}
			response, err := l.config.Endpoint.CallChecked(ctx, checkResponder, address,
				transport.ChannelLocation, announced)
			var report locationReport
			if err == nil && json.Unmarshal(response, &report) == nil {
				mutex.Lock()
				defer mutex.Unlock()
				reports[name] = report
			}
		})
	}
	calls.Wait()
	return reports
}
