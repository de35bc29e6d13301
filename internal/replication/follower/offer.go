package follower

import (
	"context"
	"encoding/binary"
	"sync"
	"time"

	"github.com/hulvane/epilog/internal/base/syncutil"
	"github.com/hulvane/epilog/internal/model/block"
	"github.com/hulvane/epilog/internal/model/wire"
	"github.com/hulvane/epilog/internal/store"
)

// A vouch continues from the newest state of a voter or a replica, and no node can call a follower. So while a full
// follower is stale, it offers each upstream the blocks that it lacks. An offer has three steps:
//
//  1. An empty request asks for the upstream's head.
//  2. Unless the follower's log contradicts that head, a request with the follower's index announces its writes.
//  3. While the responses ask for them, further requests have the blocks after that index. See OfferReceiver.
//
// A follower whose log begins beyond that head sends only its last block in step 3. The upstream cannot apply it, but
// its signature proves that later writes exist, and the vouch waits as it does for a replica that cannot supply them.

const (
	// MaxOfferSize covers blocksFrameSize and two largest blocks beyond it, with their lengths.
	MaxOfferSize = 2 * (blocksFrameSize + block.MaxSize)
	// offerInterval gives a follower several turns in the 2 s for which a vouch looks for later states.
	offerInterval = 500 * time.Millisecond
	// offerTimeout lets a largest offer pass a link of 2 Mbit/s.
	offerTimeout = 30 * time.Second
)

// IsStale reports whether a node with this staleness is beyond the freshness promise, and so exchanges offers.
func IsStale(staleness time.Duration, isKnown bool) bool {
	return !isKnown || staleness > currentTimeout
}

// OfferBlocks offers each upstream what it lacks of the log of local, while mayOffer holds, until ctx ends. An
// upstream that does not answer delays no other. The polls report its failures.
func (r *Runner) OfferBlocks(ctx context.Context, local *store.Store, verifier block.Verifier, mayOffer func() bool) {
	var offers sync.WaitGroup
	defer offers.Wait()
	var busyEndpoints sync.Map
	syncutil.Repeat(ctx, offerInterval, nil, func() {
		if !mayOffer() {
			return
		}
		r.mutex.Lock()
		defer r.mutex.Unlock()
		for _, to := range r.endpoints {
			if _, isBusy := busyEndpoints.LoadOrStore(to, true); isBusy {
				continue
			}
			offers.Go(func() {
				defer busyEndpoints.Delete(to)
				runOffer(local, verifier, func(request []byte, timeout time.Duration) ([]byte, error) {
					ctx, cancel := context.WithTimeout(ctx, timeout)
					defer cancel()
					return r.exchangeFrame(ctx, to, MethodOffer, request, 0, FrameResult)
				})
			})
		}
	})
}

// runOffer returns once the upstream behind call takes no more blocks of local.
func runOffer(
	local *store.Store, verifier block.Verifier, call func(request []byte, timeout time.Duration) ([]byte, error),
) {
	var request []byte
	for timeout := firstPollTimeout; ; {
		response, err := call(request, timeout)
		reader := wire.NewReader(response)
		head, acceptsBlocks := block.ReadPosition(reader), reader.Bool()
		if err != nil || reader.Finish() != nil || request != nil && !acceptsBlocks {
			return
		}
		readSize := 1
		if acceptsBlocks {
			readSize, timeout = blocksFrameSize, offerTimeout
		}
		blocks := readOfferedBlocks(local, head, readSize)
		if len(blocks) == 0 {
			return
		} else if acceptsBlocks {
			blocks = extendPastWrongSignature(local, blocks, verifier)
		}
		request = binary.AppendUvarint(nil, local.Head().Index)
		for i := 0; acceptsBlocks && i < len(blocks); i++ {
			request = wire.AppendBytes(request, blocks[i].Bytes())
		}
	}
}

// readOfferedBlocks returns the blocks that follow head, or the last one if the log of local does not reach back to
// head. It returns none if that log contradicts head, or has nothing later. What is unreadable cannot be offered.
func readOfferedBlocks(local *store.Store, head block.Position, readSize int) []*block.Block {
	own := local.Head()
	if own.History == head.History {
		blocks, _ := local.ReadBlocks(head.Sequence+1, readSize)
		if len(blocks) > 0 && blocks[0].Follows(head) {
			return blocks
		} else if len(blocks) > 0 && blocks[0].Sequence == head.Sequence+1 {
			return nil
		}
	}
	if !HasLaterWrites(own, head) {
		return nil
	}
	blocks, _ := local.ReadBlocks(own.Sequence, 1)
	return blocks
}

// HasLaterWrites reports whether a state at position is beyond one at head by more than empty blocks.
func HasLaterWrites(position, head block.Position) bool {
	return position.Compare(head) > 0 && position.Index > head.Index
}
