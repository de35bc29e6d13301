package follower

import (
	"context"
	"math"
	"sync"
	"time"

	"github.com/hulvane/epilog/internal/base/syncutil"
	"github.com/hulvane/epilog/internal/model/block"
	"github.com/hulvane/epilog/internal/model/wire"
	"github.com/hulvane/epilog/internal/replication/applier"
	"github.com/hulvane/epilog/internal/replication/catchup/protocol"
	"github.com/hulvane/epilog/internal/store"
)

// A vouch continues from the newest state of a voter or a replica, and no node can call a follower. So while a full
// follower is stale, it offers each upstream the blocks that it lacks. That needs no trust: the upstream takes only
// signed blocks that continue its own hash chain, as it would from any peer.

const (
	// MaxOfferSize covers blocksFrameSize and a largest block beyond it, with their lengths.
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

// OfferBlocks sends each upstream that accepts offers what it lacks of the log of local, while mayOffer holds, until
// ctx ends. An upstream that does not answer delays no other. The polls report its failures.
func (r *Runner) OfferBlocks(ctx context.Context, local *store.Store, mayOffer func() bool) {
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
				for payload := r.sendOffer(ctx, to, local, nil, firstPollTimeout); payload != nil; {
					payload = r.sendOffer(ctx, to, local, payload, offerTimeout)
				}
			})
		}
	})
}

// sendOffer returns the next payload, or nil if the upstream takes no more.
func (r *Runner) sendOffer(
	ctx context.Context, to *endpoint, local *store.Store, payload []byte, timeout time.Duration,
) (next []byte) {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	response, err := r.exchangeFrame(ctx, to, MethodOffer, payload, 0, FrameResult)
	reader := wire.NewReader(response)
	head := block.ReadPosition(reader)
	if err != nil || reader.Finish() != nil {
		return nil
	}
	blocks, _ := local.ReadBlocks(head.Sequence+1, blocksFrameSize) // What is unreadable cannot be offered.
	if len(blocks) == 0 || !blocks[0].Follows(head) {
		return nil
	}
	for _, read := range blocks {
		next = wire.AppendBytes(next, read.Bytes())
	}
	return next
}

// AcceptOffer applies the blocks of request, and returns the response of MethodOffer: the head of local. The response
// is empty if that has not advanced, which ends the offer.
func AcceptOffer(request []byte, local *store.Store, target *applier.Applier, verifier block.Verifier) ([]byte, error) {
	head := local.Head()
	if len(request) > 0 {
		blocks, err := protocol.DecodeBlocks(request, protocol.Request{
			History: head.History, Span: block.Span{First: head.Sequence + 1, Last: math.MaxUint64},
		}, verifier)
		if err == nil && blocks[0].Follows(head) {
			err = target.AddBlocks(blocks)
		}
		if err != nil || local.Head() == head {
			return nil, err
		}
	}
	return block.AppendPosition(nil, local.Head()), nil
}
