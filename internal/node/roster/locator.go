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
	"sync/atomic"
	"time"

	"github.com/hulvane/epilog/internal/model/peer"
	"github.com/hulvane/epilog/internal/transport"
)

const (
	// locateTimeout covers a handshake and a call on the longest path.
	locateTimeout = 2 * time.Second
	// minSilentRounds is how many rounds in a row a voter must answer at a new address and not at its current one.
	minSilentRounds = 2
	// minReturnSilence is how long that must last for a process that was not given a new address, but whose address the
	// log has replaced. That is often the previous host of a moved voter, and must not replace it during a restart.
	minReturnSilence = 30 * time.Second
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
	// ListVoters returns the voters and learners: from Raft on a voter, and from the roster on a site.
	ListVoters func() []LoggedVoter
	// ListPeers returns the result of Registry.ListPeers.
	ListPeers func() map[string]peer.Info
	// LogAddresses is nil on a site. On the leader it proposes the Address of each of moved.
	LogAddresses func(moved []LoggedVoter)
	// IsLeaderSilent is nil on a site. It reports whether this voter has heard from no leader for some seconds.
	IsLeaderSilent func() bool
}

// Locator finds the voters that were restarted with a new address. It sends nothing while none was, and
// every voter hears the leader.
//
// Such a voter announces its address to the other voters and to some sites, which pass it on to other moved
// voters. A voter that hears no leader announces it to the voters too, because the cluster may have logged
// another address than its own files hold. That is only a hint.
//
// A node records a move if the voter's certificate answers at the new address,
// names that address as its own, and no longer answers at the current one.
//
// Invariant: no two voters exchange Raft messages with different processes of a third. The process at the
// old address may only be cut off, so a voter first excludes it, durably, and uses the new address only
// after every other voter has reported the same exclusion. With a mere majority, the remaining voter could
// win an election with the old process's vote, in a term in which the new process votes for another.
// A learner has no vote, so the leader logs its new address without such an agreement.
//
// Invariant: copies of the voters form no second cluster. Copies that are cut off from the originals are
// unanimous among themselves, and nothing that they can observe differs from a move. So a move is agreed only
// while at least half of the voters are anchored: they run at their logged address, or an operator has confirmed
// their new one. Every majority of the original processes then includes a voter that has excluded the moved one.
type Locator struct {
	config LocatorConfig
	// previousVoters and silences belong to UpdateMoves.
	previousVoters []LoggedVoter
	silences       map[string]silence
	// isHalfAnchored says that at least half of the voters were anchored in the last round.
	isHalfAnchored atomic.Bool

	mutex         sync.Mutex
	announcements map[string]announcement
}

// silence describes the consecutive rounds in which a voter has answered only at a new address.
type silence struct {
	roundCount int
	startedAt  time.Time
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
	// HasUnconfirmedMove says that the responder is not anchored. NeedsConfirmation adds that most voters are not.
	HasUnconfirmedMove, NeedsConfirmation bool `json:",omitempty"`
	// HasKeptAddress says that the responder's own list of voters has it at Address.
	HasKeptAddress bool `json:",omitempty"`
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
		Locations:          listLocations(l.config.ListVoters(), *l.config.Registry.moves.Load()),
		HasUnconfirmedMove: l.hasUnconfirmedMove(), NeedsConfirmation: l.NeedsConfirmation(),
		HasKeptAddress: l.hasKeptAddress(),
	})
}

// findSelf returns the local node's entry in voters.
func (l *Locator) findSelf(voters []LoggedVoter) (self LoggedVoter, found bool) {
	for _, voter := range voters {
		if voter.Name == l.config.Registry.config.Self.Name {
			return voter, true
		}
	}
	return LoggedVoter{}, false
}

func (l *Locator) hasUnconfirmedMove() bool {
	self, found := l.findSelf(l.config.ListVoters())
	return found && !self.IsLearner && l.config.Registry.IsMoveUnconfirmed(self.Address)
}

func (l *Locator) hasKeptAddress() bool {
	self, found := l.findSelf(l.config.ListVoters())
	return found && !l.config.Registry.hasLeftAddress(self.Address)
}

// NeedsConfirmation reports whether this voter has left its logged address, and cannot vote until an operator
// confirms that, or more voters answer.
func (l *Locator) NeedsConfirmation() bool { return !l.isHalfAnchored.Load() && l.hasUnconfirmedMove() }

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
	registry, voters := l.config.Registry, l.config.ListVoters()
	moves := l.listOpenMoves(voters)
	self, isMember := l.findSelf(voters)
	hasLeft := isMember && registry.hasLeftAddress(self.Address)
	if isMember {
		registry.reloadConfirmation(self.Address)
	}
	var announced []byte
	if hasLeft || isMember && l.config.IsLeaderSilent != nil && l.config.IsLeaderSilent() && registry.hasOwnAddress() {
		announced = []byte(registry.config.Self.Address)
	}
	hints, locations := l.listAnnouncements(), listLocations(voters, moves)
	delete(locations, self.Name)
	isUseless := func(name, address string) bool { return locations[name] == "" || locations[name] == address }
	maps.DeleteFunc(hints, isUseless)
	if announced == nil && len(moves) == 0 && len(hints) == 0 {
		l.silences = nil
		return registry.storeMoves(moves)
	}

	// These reports are younger than every recorded move. Two voters thus cannot agree on different addresses.
	reports := l.fetchVoterReports(ctx, locations, announced)
	l.markAgreedMoves(moves, voters, reports)
	if announced != nil {
		l.announceToRoster(ctx, locations, announced)
	}
	if hasLeft && (len(reports) < len(locations) || len(moves) > 0 || len(locations) == 0) {
		for _, report := range reports {
			maps.Copy(hints, report.Announced)
		}
		maps.Copy(hints, l.announceToSites(ctx, announced))
		maps.Copy(hints, l.listAnnouncements())
	}
	for name, recorded := range moves {
		hints[name] = cmp.Or(hints[name], recorded.From.Address) // A voter that returns there may announce nothing.
		if isDisputed(recorded, reports) {
			hints[name] = recorded.From.Address
			delete(reports, name)
		}
	}
	maps.DeleteFunc(hints, func(name, address string) bool {
		_, hasAnswered := reports[name]
		return hasAnswered || isUseless(name, address)
	})
	moved := l.recordNewMoves(moves, voters, hints, l.fetchVoterReports(ctx, hints, announced), reports)
	if err := registry.storeMoves(moves); err != nil || l.config.LogAddresses == nil {
		return err
	}
	for _, voter := range voters {
		if recorded := moves[voter.Name]; recorded.IsAgreed && recorded.From == voter {
			moved = append(moved, voter.withAddress(recorded.To))
		}
	}
	if own := registry.config.Self.Address; hasLeft && l.isUnanimous(self.Name, own, voters, reports) {
		moved = append(moved, self.withAddress(own))
	}
	l.config.LogAddresses(moved)
	return nil
}

// isDisputed reports whether another voter still has the moved one at its logged address. Then only the local link
// may have failed, and the move may never be agreed. So this voter records a move back as soon as that address
// answers, although the new one does too. That move needs an agreement like any other.
func isDisputed(recorded move, reports map[string]locationReport) bool {
	if recorded.IsAgreed || recorded.To == recorded.From.Address {
		return false
	}
	for name, report := range reports {
		if name != recorded.From.Name && report.Locations[recorded.From.Name] == recorded.From.Address {
			return true
		}
	}
	return false
}

// listOpenMoves returns the recorded moves that voters, the logged list, does not make obsolete.
func (l *Locator) listOpenMoves(voters []LoggedVoter) moveSet {
	moves := moveSet{}
	for name, recorded := range *l.config.Registry.moves.Load() {
		// A move outlasts the change of the log by one round, in which Raft takes over the logged address.
		hasReturned := recorded.IsAgreed && recorded.To == recorded.From.Address
		if slices.Contains(voters, recorded.From) && !hasReturned || !slices.Equal(voters, l.previousVoters) {
			moves[name] = recorded
		}
	}
	l.previousVoters = voters
	return moves
}

func (l *Locator) markAgreedMoves(moves moveSet, voters []LoggedVoter, reports map[string]locationReport) {
	isHalfAnchored := l.checkHalfAnchored(voters, reports)
	l.isHalfAnchored.Store(isHalfAnchored)
	for name, recorded := range moves {
		if !recorded.IsAgreed && isHalfAnchored && l.isUnanimous(name, recorded.To, voters, reports) {
			recorded.IsAgreed = true
			moves[name] = recorded
			l.config.Registry.config.Logger.Info("the voters agree on a new address",
				"voter", name, "address", recorded.To)
		}
	}
}

// checkHalfAnchored reports whether at least half of voters are anchored. One without a report is not.
func (l *Locator) checkHalfAnchored(voters []LoggedVoter, reports map[string]locationReport) bool {
	registry, voterCount, anchoredCount := l.config.Registry, 0, 0
	for _, voter := range voters {
		if voter.IsLearner {
			continue
		}
		report, isKnown := reports[voter.Name]
		if voter.Name == registry.config.Self.Name {
			report.HasUnconfirmedMove, isKnown = registry.IsMoveUnconfirmed(voter.Address), true
		}
		if voterCount++; isKnown && !report.HasUnconfirmedMove {
			anchoredCount++
		}
	}
	return 2*anchoredCount >= voterCount
}

// listDeciders returns those of voters that must agree on a move of the one called name. They exclude the learners,
// that voter itself and the local one.
func (l *Locator) listDeciders(name string, voters []LoggedVoter) []LoggedVoter {
	return slices.DeleteFunc(slices.Clone(voters), func(voter LoggedVoter) bool {
		return voter.IsLearner || voter.Name == name || voter.Name == l.config.Registry.config.Self.Name
	})
}

// isUnanimous reports whether each decider among voters has the one called name at address.
func (l *Locator) isUnanimous(name, address string, voters []LoggedVoter, reports map[string]locationReport) bool {
	return !slices.ContainsFunc(l.listDeciders(name, voters), func(voter LoggedVoter) bool {
		return reports[voter.Name].Locations[name] != address
	})
}

// mayBeAgreed reports whether a move of the voter called name to address is worth its exclusion: each other voter has
// answered in one of rounds, or one has recorded that move. An exclusion ends only by an agreement, so one that began
// while a voter is down would keep out a process that was merely restarting, and cost the majority.
func (l *Locator) mayBeAgreed(name, address string, voters []LoggedVoter, rounds ...map[string]locationReport) bool {
	reports, haveAllAnswered := map[string]locationReport{}, true
	for _, round := range rounds {
		maps.Copy(reports, round)
	}
	for _, voter := range l.listDeciders(name, voters) {
		report, hasAnswered := reports[voter.Name]
		if report.Locations[name] == address {
			return true
		}
		haveAllAnswered = haveAllAnswered && hasAnswered
	}
	return haveAllAnswered
}

// recordNewMoves takes the hints for the members that did not answer at their current address, the reports
// from the hinted addresses, and those from the current ones. It adds the voters to moves, and returns the learners
// with their new addresses.
func (l *Locator) recordNewMoves(
	moves moveSet, voters []LoggedVoter, hints map[string]string, reports, currentReports map[string]locationReport,
) (movedLearners []LoggedVoter) {
	silences, isSite := map[string]silence{}, l.config.LogAddresses == nil
	for _, voter := range voters {
		report, hasAnswered := reports[voter.Name]
		// A site that followed a copy would keep sending its writes there.
		if !hasAnswered || report.Address != hints[voter.Name] || isSite && report.NeedsConfirmation {
			continue
		}
		current := cmp.Or(l.silences[voter.Name], silence{startedAt: time.Now()})
		current.roundCount++
		silences[voter.Name] = current
		isReplacedProcess := report.HasKeptAddress && report.Address != voter.Address && !isSite
		switch {
		case current.roundCount < minSilentRounds:
		case isReplacedProcess && time.Since(current.startedAt) < minReturnSilence:
		case voter.IsLearner:
			movedLearners = append(movedLearners, voter.withAddress(report.Address))
		case isSite || l.mayBeAgreed(voter.Name, report.Address, voters, reports, currentReports):
			// A site counts no votes, so it needs no agreement.
			moves[voter.Name] = move{From: voter, To: report.Address, IsAgreed: isSite}
			l.config.Registry.config.Logger.Info("a voter has moved, and votes once all other voters have found it",
				"voter", voter.Name, "from", voter.Address, "to", report.Address)
		case current.roundCount == minSilentRounds:
			l.config.Registry.config.Logger.Warn("a voter has moved, and cannot vote while another does not answer",
				"voter", voter.Name, "from", voter.Address, "to", report.Address)
		}
	}
	l.silences = silences
	return movedLearners
}

// announceToRoster reaches the voters whose address in the roster is not in locations. Gossip keeps the roster
// current, while Raft's list on a voter that no leader reaches may be as old as its bundle.
func (l *Locator) announceToRoster(ctx context.Context, locations map[string]string, announced []byte) {
	addresses := map[string]string{}
	for _, voter := range l.config.Registry.ListVoters() {
		if voter.Name != l.config.Registry.config.Self.Name && voter.Address != locations[voter.Name] {
			addresses[voter.Name] = voter.Address
		}
	}
	l.fetchVoterReports(ctx, addresses, announced)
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
