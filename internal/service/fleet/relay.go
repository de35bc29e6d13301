package fleet

import (
	"cmp"
	"context"
	"errors"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/cespare/xxhash/v2"

	"github.com/hulvane/epilog/internal/base/syncutil"
	"github.com/hulvane/epilog/internal/model/errcode"
	"github.com/hulvane/epilog/internal/model/peer"
	"github.com/hulvane/epilog/internal/model/system"
	"github.com/hulvane/epilog/internal/model/wire"
	"github.com/hulvane/epilog/internal/transport"
)

const (
	// relayCount keeps a site reachable while one of its voters restarts.
	relayCount = 2
	// contactInterval is a third of the shortest common timeout of a NAT's UDP mapping.
	contactInterval = 10 * time.Second
	// relayDelay is how long a poll waits for a direct answer before it also asks the
	// relays. It exceeds a handshake and a round trip across the world, and leaves
	// the relays more than half of pollTimeout.
	relayDelay = 800 * time.Millisecond
)

var errNoSession = &errcode.Error{Code: errcode.NotFound, Message: "the relay has no session with the site"}

// Run keeps the local node in contact with its relays until ctx ends. It does not read the roster, so it costs the
// same in a fleet of any size.
func (f *Fleet) Run(ctx context.Context) error {
	// An empty node waits for its first state. When a whole fleet starts empty, the voters then get its handshakes
	// at the pace of catch-up, and not all in the seconds in which they are the only source.
	for changed := f.config.Store.Changed(); f.config.Store.Head().Sequence == 0; changed = f.config.Store.Changed() {
		if !syncutil.Wait(ctx, changed) {
			return nil
		}
	}
	var voters []*site
	for pause := time.Duration(0); syncutil.Sleep(ctx, pause); pause = contactInterval - rand.N(contactInterval/5) {
		voters = f.listVoterTargets(voters)
		f.contactRelays(ctx, voters) // A voter needs no relay, but these calls also date its outages.
		f.visitSites(f.getRoster().voters, func(voter *site) {
			if voter.err != nil { // It is no relay for the polls of this node until it has answered one again.
				f.startPollLocked(voter)
			}
		})
		f.pruneCopies(time.Now())
	}
	return nil
}

// listVoterTargets returns the current voters. It reuses those of previous, which remember how they were reached.
func (f *Fleet) listVoterTargets(previous []*site) (voters []*site) {
	for _, voter := range f.config.ListVoters() {
		target := newVoterTarget(voter)
		index := slices.IndexFunc(previous, func(s *site) bool { return s.enrolment == target.enrolment })
		if index >= 0 {
			target = previous[index]
		}
		voters = append(voters, target)
	}
	return voters
}

func newVoterTarget(voter system.Site) *site {
	return &site{enrolment: enrolment{name: voter.Name, address: voter.Address, role: peer.Voter}}
}

// contactRelays calls voters in the local site's order, until relayCount have answered.
func (f *Fleet) contactRelays(ctx context.Context, voters []*site) {
	answerCount, hasDirectAnswer := 0, false
	for _, voter := range rankVoters(voters, f.config.Name) {
		if !f.exchangeDatagrams(ctx, voter) && !f.callForContact(ctx, voter) {
			continue
		}
		hasDirectAnswer = hasDirectAnswer || !voter.isRelayed.Load()
		if answerCount++; answerCount == relayCount {
			break
		}
	}
	// A site that is fresh has some voter behind its peers, whatever SWIM says.
	f.needsTunnel.Store(!hasDirectAnswer &&
		(answerCount > 0 || isConfirmedWithin(new(f.config.Status()), freshnessLimit)))
}

// rankVoters returns voters in an order that every node computes from siteName.
func rankVoters(voters []*site, siteName string) []*site {
	return slices.SortedFunc(slices.Values(voters), func(a, b *site) int {
		return cmp.Compare(xxhash.Sum64String(siteName+" "+a.name), xxhash.Sum64String(siteName+" "+b.name))
	})
}

// listRelays returns the voters that target keeps contact with, if it reaches the
// same voters as the local node.
func (f *Fleet) listRelays(target *site) (relays []*site) {
	if target.name == f.config.Name {
		return nil
	}
	f.mutex.Lock()
	defer f.mutex.Unlock()
	for _, voter := range rankVoters(f.roster.voters, target.name) {
		if voter.err == nil && len(relays) < relayCount {
			relays = append(relays, voter)
		}
	}
	return relays
}

type callResult struct {
	response  *wire.Reader
	err       error
	isRelayed bool
}

// callSite returns a reader of what the method of r returned at target. It also calls
// the relays of target, if the direct call fails or if they gave its last answer.
func (f *Fleet) callSite(ctx context.Context, target *site, r request) (*wire.Reader, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	relayed := make(chan callResult, 1)
	callRelays := func() {
		result := f.callRelays(ctx, target, r)
		relayed <- result
		if result.isAnswer() {
			cancel()
		}
	}
	relayTimer := time.AfterFunc(chooseRelayDelay(target, r), callRelays)
	response, err := f.callDirectly(ctx, target, r)
	result := callResult{response: response, err: err}
	if relayTimer.Stop() && !result.isAnswer() {
		callRelays()
	}
	if !result.isAnswer() {
		if fallback := <-relayed; fallback.isAnswer() {
			result = fallback
		}
	}
	if result.isAnswer() {
		target.isRelayed.Store(result.isRelayed)
	}
	return result.response, result.err
}

func chooseRelayDelay(target *site, r request) time.Duration {
	if target.isRelayed.Load() {
		return 0
	}
	return cmp.Or(getGatherTimeout(r), time.Hour)
}

// isAnswer reports whether the site itself has responded, possibly with a refusal.
func (c *callResult) isAnswer() bool {
	code := errcode.Of(c.err)
	return c.err == nil || code != errcode.Internal && code != errcode.NotFound
}

// callRelays returns the first answer through a relay. It asks all at once for a
// report, and one after another for anything that costs the site more.
func (f *Fleet) callRelays(ctx context.Context, target *site, r request) callResult {
	if target.role == peer.Voter {
		return f.callThroughTunnel(ctx, target, r)
	}
	relays, result := f.listRelays(target), callResult{err: errNoSession}
	r.relayTo = target.name
	results := make(chan callResult, len(relays))
	callRelay := func(relay *site) {
		result := callResult{isRelayed: true}
		response, err := f.sendToRelay(ctx, relay, r)
		if err == nil {
			result.response, err = openResponse(target, response)
		}
		result.err = err
		results <- result
	}
	for i := 0; i < len(relays) && !result.isAnswer(); i++ {
		if r.method != methodStatus {
			callRelay(relays[i])
		} else if i == 0 {
			for _, relay := range relays {
				go callRelay(relay)
			}
		}
		result = <-results
	}
	return result
}

// sendToRelay takes the path on which relay gave its last answer.
func (f *Fleet) sendToRelay(ctx context.Context, relay *site, r request) ([]byte, error) {
	if relay.isRelayed.Load() {
		return f.callAddress(ctx, relay.name, transport.GetTunnelAddress(relay.name), r)
	}
	return f.sendRequest(ctx, relay, r)
}

// callThroughTunnel reaches a voter from a site that has no route to it. The voter can then call that site
// over the same session. A voter that SWIM considers dead is not tried, since all sites would do so at once. A site
// that needs the tunnel is exempt: its own probes of every voter fail, so it can consider a live one dead for minutes.
func (f *Fleet) callThroughTunnel(ctx context.Context, voter *site, r request) callResult {
	result := callResult{err: errNoSession, isRelayed: true}
	if member, _ := f.config.FindMember(voter.name); !member.DiedAt.IsZero() && !f.needsTunnel.Load() {
		return result
	}
	response, err := f.callAddress(ctx, voter.name, transport.GetTunnelAddress(voter.name), r)
	if result.err = err; err == nil {
		result.response, result.err = openResponse(voter, response)
	}
	return result
}

// relayRequest answers a request that has relayTo.
func (f *Fleet) relayRequest(ctx context.Context, r request) ([]byte, error) {
	finishCall, err := f.waitForRelayTurn(ctx)
	if err != nil {
		return nil, err
	}
	defer finishCall()
	return f.callOverSession(ctx, r.relayTo, r)
}

// callOverSession passes r to the site called name, but only over a session that the site has kept open.
func (f *Fleet) callOverSession(ctx context.Context, name string, r request) ([]byte, error) {
	address, found := f.config.Endpoint.FindSessionAddress(name)
	if !found {
		return nil, errNoSession
	}
	r.relayTo = ""
	response, err := f.callAddress(ctx, name, address, r)
	if _, isRefusal := errors.AsType[*errcode.Error](err); err != nil && !isRefusal {
		return nil, errNoSession
	}
	return response, err
}
