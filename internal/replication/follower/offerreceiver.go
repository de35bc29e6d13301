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
// The search in turn waits for the blocks that a follower has announced. An announcement is not signed, so it holds
// the search for only offerTimeout, unless signed blocks arrive.
type OfferReceiver struct {
	mutex sync.Mutex
	// progressAt is when the search began, or the last offered block was applied.
	searchEndsAt, progressAt time.Time
	// announcedSequence is the highest of the announcements, which expire at announcementEndsAt.
	announcedSequence  uint64
	announcementEndsAt time.Time
}

// NoteSearch lets offers pass for offerTimeout. It reports whether the search must wait for blocks after head.
func (o *OfferReceiver) NoteSearch(now time.Time, head block.Position) (awaitsBlocks bool) {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	if !now.Before(o.searchEndsAt) {
		o.progressAt = now
	}
	o.searchEndsAt = now.Add(offerTimeout)
	return o.announcedSequence > head.Sequence && now.Before(o.announcementEndsAt) &&
		now.Sub(o.progressAt) < offerTimeout
}

func (o *OfferReceiver) isSearching(now time.Time) bool {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	return now.Before(o.searchEndsAt)
}

func (o *OfferReceiver) noteAnnouncement(now time.Time, sequence uint64, lifetime time.Duration, hasProgressed bool) {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	if !now.Before(o.announcementEndsAt) {
		o.announcedSequence = 0
	}
	o.announcedSequence, o.announcementEndsAt = max(o.announcedSequence, sequence), now.Add(lifetime)
	if hasProgressed {
		o.progressAt = now
	}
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
	sequence, encoded := reader.Uvarint(), reader.Rest()
	if err := reader.Err(); err != nil {
		return nil, err
	}
	lifetime, hasBlocks := announcementLifetime, isSearching && len(encoded) > 0
	if isSearching {
		lifetime = offerTimeout
	}
	if hasBlocks {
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
	o.noteAnnouncement(now, sequence, lifetime, hasBlocks)
	return wire.AppendBool(block.AppendPosition(nil, local.Head()), isSearching), nil
}
