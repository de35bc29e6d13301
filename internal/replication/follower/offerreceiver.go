package follower

import (
	"math"
	"sync"
	"time"

	"github.com/hulvane/epilog/internal/model/block"
	"github.com/hulvane/epilog/internal/model/wire"
	"github.com/hulvane/epilog/internal/replication/applier"
	"github.com/hulvane/epilog/internal/replication/catchup/protocol"
	"github.com/hulvane/epilog/internal/store"
)

// announcementLifetime covers several intervals between two offers, with their round trips.
const announcementLifetime = 5 * time.Second

// OfferReceiver is the upstream's side of MethodOffer. It is safe for concurrent use, and its zero value is ready.
//
// It takes blocks only while a vouched voter searches for the newest state. A signed block that continues the local
// log may still be one that a running cluster has lost, and a store that applies it has diverged for good. A search
// shows that the history ends, so that every store is about to be replaced.
//
// The search in turn waits for the writes that a follower has announced. An announcement is not signed, so it holds
// the search for only offerTimeout, unless the local log advances.
type OfferReceiver struct {
	mutex sync.Mutex
	// progressAt is when the search began, or first found the local log at head.
	searchEndsAt, progressAt time.Time
	head                     block.Position
	// announced is what followers say that they hold. proven is the index of a signed block beyond a gap.
	announced, proven expiringIndex
}

// expiringIndex is the highest index that followers have named, until none has repeated it for its lifetime.
type expiringIndex struct {
	index     uint64
	expiresAt time.Time
}

func (e *expiringIndex) getIndex(now time.Time) uint64 {
	if now.Before(e.expiresAt) {
		return e.index
	}
	return 0
}

func (e *expiringIndex) raiseIndex(now time.Time, index uint64, lifetime time.Duration) {
	if current := e.getIndex(now); index > current || index == current && now.Add(lifetime).After(e.expiresAt) {
		e.index, e.expiresAt = index, now.Add(lifetime)
	}
}

// NoteSearch lets offers pass for offerTimeout. It returns the index beyond head for which the search must wait, or 0.
func (o *OfferReceiver) NoteSearch(now time.Time, head block.Position) (followerIndex uint64) {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	if !now.Before(o.searchEndsAt) || head != o.head {
		o.progressAt, o.head = now, head
	}
	o.searchEndsAt = now.Add(offerTimeout)
	followerIndex = o.proven.getIndex(now)
	if now.Sub(o.progressAt) < offerTimeout {
		followerIndex = max(followerIndex, o.announced.getIndex(now))
	}
	if followerIndex <= head.Index {
		return 0
	}
	return followerIndex
}

func (o *OfferReceiver) isSearching(now time.Time) bool {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	return now.Before(o.searchEndsAt)
}

// AdmitUnknownFollower reports whether to answer the offer of a follower at followerHead whose token this node refuses.
//
// That token may be among the writes that only the follower has. The offer needs none, since its blocks are signed,
// but only a search admits it. Until then followerHead counts as an announcement, so that the first poll waits for it.
func (o *OfferReceiver) AdmitUnknownFollower(now time.Time, followerHead, head block.Position) bool {
	if !HasLaterWrites(followerHead, head) {
		return false
	} else if o.isSearching(now) {
		return true
	}
	o.noteAnnouncement(now, followerHead.Index, announcementLifetime)
	return false
}

func (o *OfferReceiver) noteAnnouncement(now time.Time, index uint64, lifetime time.Duration) {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	o.announced.raiseIndex(now, index, lifetime)
}

// noteProof makes the search wait for last, which the local log cannot reach. That outlasts a pause of the follower.
func (o *OfferReceiver) noteProof(now time.Time, last *block.Block, verifier block.Verifier) error {
	if err := last.Verify(verifier); err != nil {
		return err
	}
	o.mutex.Lock()
	defer o.mutex.Unlock()
	o.proven.raiseIndex(now, last.Index, offerTimeout)
	return nil
}

// AnswerOffer applies the blocks of request during a search. The response has the head of local, and whether to send
// blocks. It is empty if the blocks of request have not advanced that head, which ends the offer.
func (o *OfferReceiver) AnswerOffer(
	now time.Time, request []byte, local *store.Store, target *applier.Applier, verifier block.Verifier,
) ([]byte, error) {
	head, isSearching := local.Head(), o.isSearching(now)
	if len(request) == 0 { // Blocks are asked for only once they are announced, so that the search waits for them.
		return wire.AppendBool(block.AppendPosition(nil, head), false), nil
	}
	reader := wire.NewReader(request)
	index, encoded := reader.Uvarint(), reader.Rest()
	if err := reader.Err(); err != nil {
		return nil, err
	}
	lifetime := announcementLifetime
	if isSearching {
		lifetime = offerTimeout
	}
	if isSearching && len(encoded) > 0 {
		first, err := block.Parse(wire.NewReader(encoded).Bytes())
		if err == nil && first.Previous().Compare(head) > 0 {
			return nil, o.noteProof(now, first, verifier)
		}
		blocks, err := protocol.DecodeBlocks(encoded, protocol.Request{
			History: head.History, Span: block.Span{First: head.Sequence + 1, Last: math.MaxUint64},
		}, verifier)
		if err == nil && blocks[0].Follows(head) {
			err = target.AddBlocks(blocks)
		}
		if err != nil || local.Head() == head {
			return nil, err
		}
	}
	o.noteAnnouncement(now, index, lifetime)
	return wire.AppendBool(block.AppendPosition(nil, local.Head()), isSearching), nil
}
