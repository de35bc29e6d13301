package node

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"net/netip"
	"slices"
	"sync"
	"time"

	"github.com/hulvane/epilog/internal/model/block"
	"github.com/hulvane/epilog/internal/model/peer"
	"github.com/hulvane/epilog/internal/model/system"
	"github.com/hulvane/epilog/internal/transport"
)

// A restore or a vouch can lose the addition of a voter. That voter is then unlisted: the new history has no record of
// its name, and every node refuses it by system.VoterCutoff. It may still form a majority of the lost history, and
// hold the only copy of writes and revocations. So a voter that refuses it remembers its address, and then:
//
//  1. notifies it of the new history, like a dropped voter, so that it stops voting;
//  2. calls it with a handoverRequest, upon which it saves its lost writes and returns its receipts;
//  3. revokes its name, which also covers a renewed certificate.
//
// These use the endpoint of notifyDroppedVoters, which has no handler, so the unlisted voter can request nothing.

const (
	// handoverMarker starts a handoverRequest on transport.ChannelReceipt. A receipt starts with a brace.
	handoverMarker byte = 0
	// handoverTimeout ends a call to a hung voter. The backup continues after it, and the next call waits for it.
	handoverTimeout = time.Minute
	// unlistedVoterLifetime is how long a voter is remembered after its last handshake. It repeats that in seconds.
	unlistedVoterLifetime = time.Minute
)

// handoverRequest describes the caller's state.
type handoverRequest struct {
	History  uint64           `json:"history"`
	Restores []system.Restore `json:"restores"`
}

// unlistedVoters holds the refused voters that no record names. It is safe for concurrent use.
type unlistedVoters struct {
	mutex     sync.Mutex
	refusedAt map[transport.Identity]time.Time
}

func (u *unlistedVoters) addVoter(identity transport.Identity) {
	u.mutex.Lock()
	defer u.mutex.Unlock()
	if u.refusedAt == nil {
		u.refusedAt = map[transport.Identity]time.Time{}
	}
	u.refusedAt[identity] = time.Now()
}

// listVoters forgets those that have been silent, or that isUnlisted no longer accepts, and returns the others.
func (u *unlistedVoters) listVoters(isUnlisted func(transport.Identity) bool) []transport.Identity {
	u.mutex.Lock()
	defer u.mutex.Unlock()
	maps.DeleteFunc(u.refusedAt, func(identity transport.Identity, refusedAt time.Time) bool {
		return time.Since(refusedAt) > unlistedVoterLifetime || !isUnlisted(identity)
	})
	return slices.Collect(maps.Keys(u.refusedAt))
}

func (n *Node) listUnlistedVoters() []transport.Identity {
	return n.voter.unlisted.listVoters(n.peerRegistry.IsUnlistedVoter)
}

// runHandovers performs steps 2 and 3 for each unlisted voter, until ctx ends.
func (n *Node) runHandovers(ctx context.Context, endpoint *transport.Endpoint) {
	_ = n.repeatTask("collect the receipts of unlisted voters", receiptInterval, func(ctx context.Context) (err error) {
		for _, identity := range n.listUnlistedVoters() {
			if handoverErr := n.requestHandover(ctx, endpoint, identity); handoverErr != nil {
				err = errors.Join(err, fmt.Errorf("%s is no member: %w", identity.Name, handoverErr))
			}
		}
		return err
	})(ctx) // It returns nil.
}

func (n *Node) requestHandover(ctx context.Context, endpoint *transport.Endpoint, unlisted transport.Identity) error {
	ctx, cancel := context.WithTimeout(ctx, handoverTimeout)
	defer cancel()
	view := n.store.Acquire()
	position := view.Position()
	lineage, err := loadLineage(view)
	view.Release()
	request, encodeErr := json.Marshal(handoverRequest{History: position.History, Restores: lineage.Restores})
	if err = cmp.Or(err, encodeErr); err != nil {
		return err
	}
	response, err := endpoint.CallNode(ctx, unlisted.Name, unlisted.Address, transport.ChannelReceipt,
		append([]byte{handoverMarker}, request...), false)
	if err != nil {
		return err
	}
	var receipts []system.RevocationReceipt
	if err := json.Unmarshal(response, &receipts); err != nil {
		return fmt.Errorf("decode its receipts: %w", err)
	}
	address := netip.AddrPortFrom(unlisted.Address.Addr(), unlisted.Address.Port()-1) // See peer.ConsensusAddress.
	removal := n.signRemoval(system.Site{Name: unlisted.Name, Address: address.String()}, unlisted.IssuedAt, position)
	// Once the removal applies, the leader refuses what that voter has signed, so this voter signs those again.
	receipts = n.selectLostReceipts(receipts)
	for i := range receipts {
		receipts[i] = n.signReceipt(receipts[i])
	}
	_, err = n.updateReceipts(append(receipts, removal))
	return err
}

// selectLostReceipts returns the authentic ones of receipts whose revocations this node's state lacks.
func (n *Node) selectLostReceipts(receipts []system.RevocationReceipt) []system.RevocationReceipt {
	view := n.store.Acquire()
	defer view.Release()
	return slices.DeleteFunc(receipts, func(receipt system.RevocationReceipt) bool {
		lost, _ := listLostCredentials(receipt, view) // A damaged state has an alarm of its own.
		if len(lost) == 0 {
			return true
		}
		err := n.verifier.VerifyReceipt(receipt)
		if err != nil {
			n.config.Logger.Error("a voter that is no member reports a lost revocation; revoke it again if it is yours",
				"credential", lost[0].String(), "index", receipt.Index, "error", err)
		}
		return err != nil
	})
}

// serveHandover saves what this unlisted voter alone may hold, and returns its receipts.
func (n *Node) serveHandover(from transport.Identity, encoded []byte) ([]byte, error) {
	var request handoverRequest
	if err := json.Unmarshal(encoded, &request); err != nil || from.Role != peer.Voter {
		return nil, cmp.Or(err, fmt.Errorf("%s is not a voter", from.Name))
	}
	view := n.store.Acquire()
	defer view.Release()
	// The caller may be behind the addition of this voter, which then is empty or a member of the same history.
	isLaterMember := view.Position().History >= request.History && n.voter.getVoterSet().Contains(n.self.Name)
	if view.Position() == block.Origin || isLaterMember {
		return nil, fmt.Errorf("it has no state that history %d has replaced", request.History)
	} else if !n.voter.consensus.Status().Recovering {
		return nil, errors.New("it still votes, so its state may grow")
	}
	later := system.Lineage{Restores: request.Restores}
	lost, err := n.findLostState(view, later)
	if err == nil {
		err = n.writeLostWrites(view, lost, later)
	}
	if err := n.reportLostWritesFailure(err, "free disk space"); err != nil {
		return nil, err
	}
	saved, _ := n.updateReceipts(nil) // submitLostRevocations reports a failure.
	return json.Marshal(append(listReceipts(cmp.Or(lost, view)), saved...))
}
