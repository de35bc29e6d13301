package etcd

import (
	"context"
	"sync"

	"github.com/hulvane/epilog/internal/service/budget"
)

// maxConcurrentEncodings bounds the sorted keys in memory, which no budget covers.
// An encoding never waits for a client, for memory or for the replay of its states.
const maxConcurrentEncodings = 4

// encodingSlots admits the encodings of large revisions. One token cannot take every slot, and its further
// encodings do not queue ahead of another token's.
type encodingSlots struct {
	// running has one element for each running encoding.
	running chan struct{}
	// byShare maps the *budget.Share of a token to a channel with one element for each of its encodings that
	// runs or waits for running.
	byShare sync.Map
}

// runInSlot calls encode in a slot, unless ctx ends first.
func (s *encodingSlots) runInSlot(ctx context.Context, share *budget.Share, encode func()) {
	own, _ := s.byShare.LoadOrStore(share, make(chan struct{}, maxConcurrentEncodings-1))
	for _, slots := range []chan struct{}{own.(chan struct{}), s.running} {
		select {
		case slots <- struct{}{}:
			defer func() { <-slots }()
		case <-ctx.Done():
			return
		}
	}
	encode()
}
