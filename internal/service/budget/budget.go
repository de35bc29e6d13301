// Package budget bounds the memory that the requests and responses of all clients hold.
//
// A Budget has a Share for writes and one for everything else, because reads need no token on
// loopback and may wait long. Each Share has tiers by size, so that an urgent change or a rule set
// never queues behind a bulk import. One token cannot fill a tier, so it cannot keep out the others.
// The tiers together may exceed the memory of a small node, so a Limit bounds their sum.
package budget

import (
	"context"
	"math"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/hulvane/epilog/internal/model/errcode"
	"github.com/hulvane/epilog/internal/model/kv"
)

const (
	// SmallSize is the largest reservation in the first tier.
	SmallSize = 64 << 10
	// MaxSize is the largest reservation. It holds the largest transaction with the overhead of its items.
	MaxSize = 384 << 20
	// MaxBufferSize is the largest Redis request or MULTI block. A connection reserves one of each,
	// and their replies, together.
	MaxBufferSize     = 64 << 20
	maxConnectionSize = 2*MaxBufferSize + 8<<20
	// OpMemory is what an operation or a condition of a request takes, beside its key and value.
	OpMemory = 320
	// minCharge accounts for the fixed cost of a request.
	minCharge = 2 << 10
	// minLargeWriteCharge admits 32 large writes at once. The leader refuses those
	// beyond its own limit on their number, so a burst must queue here.
	minLargeWriteCharge = 2 << 20
	// readReserveSize is the reserve of the second tier of reads. It admits the largest reservation of that tier.
	readReserveSize = 3 * kv.MaxValueSize
	// fullTierLimit is the least memory limit at which the tiers have their full capacity. A host
	// of 2 GB has about that much beside its kernel.
	fullTierLimit = 1800 << 20
)

// Budget is the memory of a node's clients.
type Budget struct {
	Reads, Writes *Share
	// WriteBuffers holds large Redis writes while they arrive and then wait for Writes. Their size is
	// unknown until the end, and in Writes they would wait for each other.
	WriteBuffers *Share
	// ForwardedWrites holds the writes that the whole fleet sends to a leader.
	ForwardedWrites *Share
	Limit           *Limit
}

// New returns an empty Budget for a process with memoryLimit bytes, or without a limit if that is 0.
func New(memoryLimit int64) Budget {
	limit := newLimit(memoryLimit)
	reads := newShare(limit, Tier{SmallSize, minCharge, 192 << 20}, Tier{kv.MaxValueSize, 0, 192 << 20},
		Tier{MaxSize, 0, MaxSize})
	// The last tier cannot have one, because its reservations wait to grow.
	reads.tiers[1].reserve = newPool(readReserveSize)
	return Budget{
		Limit: limit, Reads: reads, ForwardedWrites: newForwardedShare(limit),
		Writes: newShare(limit, Tier{SmallSize, minCharge, 32 << 20},
			Tier{kv.MaxValueSize, minLargeWriteCharge, 64 << 20}, Tier{MaxSize, minLargeWriteCharge, MaxSize}),
		// A reservation that cannot grow in the second tier moves to the last, where it never waits again.
		WriteBuffers: newShare(limit, Tier{kv.MaxValueSize, 0, 128 << 20}, Tier{maxConnectionSize, 0, 256 << 20},
			Tier{maxConnectionSize, maxConnectionSize, maxConnectionSize}),
	}
}

// newForwardedShare returns tiers that grow with limit. A fixed capacity suits the clients of one node, but here one
// large transaction would fill it for minutes, whatever the leader's memory. One token leaves an eighth to the others.
func newForwardedShare(limit *Limit) *Share {
	capacity := min(limit.getMaxReservationSize(), math.MaxInt/2) / 8 * 7
	return newShare(limit, Tier{kv.MaxValueSize, 0, max(capacity/3, 64<<20)}, Tier{MaxSize, 0, capacity})
}

// Share is a list of tiers, as one token may use them. It is safe for concurrent use.
type Share struct {
	tiers []*tier
	*sharedState
}

// sharedState is what the Shares of all tokens have in common.
type sharedState struct {
	// ReservedBytes and RefusalCount are statistics.
	ReservedBytes, RefusalCount atomic.Int64
	// byTokenName holds a *Share for each name.
	byTokenName sync.Map
	limit       *Limit
}

// NewShare returns the Share of the clients without a token. It takes tiers in ascending order of MaxSize.
func NewShare(tiers ...Tier) *Share { return newShare(nil, tiers...) }

func newShare(limit *Limit, tiers ...Tier) *Share {
	share := &Share{sharedState: &sharedState{limit: limit}}
	for _, full := range tiers {
		share.addTier(newSharedTier(limit.fitTier(full), limit))
	}
	share.byTokenName.Store("", share)
	return share
}

func (s *Share) addTier(shared *sharedTier) {
	s.tiers = append(s.tiers, &tier{sharedTier: shared, own: newPool(shared.Capacity)})
}

// GetTokenShare returns the same memory as s, as the token called name may use it.
func (s *Share) GetTokenShare(name string) *Share {
	found, exists := s.byTokenName.Load(name)
	if !exists {
		added := &Share{sharedState: s.sharedState}
		for _, existing := range s.tiers {
			added.addTier(existing.sharedTier)
		}
		found, _ = s.byTokenName.LoadOrStore(name, added)
	}
	return found.(*Share)
}

// Reservation is a part of Share, and is empty at first. It is not safe for concurrent use.
type Reservation struct {
	Share *Share
	// charge is what size takes from its tier. It is 0 exactly if size is.
	size, charge, tierIndex int
	// shared is the pool of all tokens that holds charge.
	shared *pool
	// holderCount counts the Reservations that cover the same memory. It is nil before TryJoin.
	holderCount *atomic.Int64
}

// Size returns the size of the last successful Resize.
func (r *Reservation) Size() int { return r.size }

// Resize waits for any increase, unless ctx has ended. It fails with Overloaded after
// waitTimeout, and with TooLarge if size can never fit. r is then unchanged.
func (r *Reservation) Resize(ctx context.Context, size int) error {
	err := r.setSize(ctx, size)
	if errcode.Of(err) == errcode.Overloaded {
		r.Share.RefusalCount.Add(1)
	}
	return err
}

// TryResize is Resize that does not wait, for a caller that refuses no client if it fails.
func (r *Reservation) TryResize(size int) (isResized bool) {
	return r.setSize(endedContext, size) == nil
}

var endedContext = func() context.Context {
	ctx, cancel := context.WithCancel(context.Background())
	cancel()
	return ctx
}()

// TryReserveSpare is TryResize for an empty r and for memory that only saves time. It leaves about half
// of its tier free, so nothing waits for it, and its holder may be slow.
func (r *Reservation) TryReserveSpare(size int) (isReserved bool) {
	index := r.Share.findTier(size)
	if index < 0 || r.Share.limit.HasPressure() {
		return false
	}
	t := r.Share.tiers[index]
	return t.total.getUsedSize()+size <= t.Capacity/2 && r.TryResize(size)
}

// Shrink reduces r to size, in the first tier that covers it. A decrease by Resize stays in its tier, all of which
// another reservation may need. The memory exists already, so Shrink overdraws a full tier, and cannot fail.
func (r *Reservation) Shrink(size int) {
	index := r.Share.findTier(size)
	if size == 0 || index >= r.tierIndex {
		r.TryResize(size)
		return
	}
	t := r.Share.tiers[index]
	charge := max(size, t.MinCharge)
	t.overdraw(charge)
	r.replaceCharge(size, charge, index, t.total)
}

// getMaxSize returns the largest reservation. That is less than the last tier covers if the limit has been lowered.
func (s *Share) getMaxSize() int {
	return min(s.tiers[len(s.tiers)-1].MaxSize, s.limit.getMaxReservationSize())
}

// findTier returns the index of the first tier that covers size, or -1.
func (s *Share) findTier(size int) int {
	return slices.IndexFunc(s.tiers, func(t *tier) bool { return size <= t.MaxSize })
}

// replaceCharge releases r, and makes it hold what it has acquired of shared in the tier at tierIndex.
func (r *Reservation) replaceCharge(size, charge, tierIndex int, shared *pool) {
	r.Release()
	r.Share.ReservedBytes.Add(int64(charge))
	r.size, r.charge, r.tierIndex, r.shared = size, charge, tierIndex, shared
}

func newTooLargeError(size, maxSize int) error {
	return errcode.New(errcode.TooLarge, "%d bytes are over the memory budget of %d bytes", size, maxSize)
}

// TryJoin makes r cover the memory of source instead of its own, without waiting. That memory counts for
// the token of each, and once for all tokens together. Afterwards both may only be released.
func (r *Reservation) TryJoin(source *Reservation) (isJoined bool) {
	if source.size == 0 {
		r.Release()
		return true
	}
	joined := r.Share.tiers[source.tierIndex]
	if joined.own.hasWaiter() || joined.own.tryAcquire(source.charge, 0) != nil {
		return false
	}
	joined.heldSize.Add(int64(source.charge))
	r.Release()
	if source.holderCount == nil {
		source.holderCount = new(atomic.Int64)
		source.holderCount.Store(1)
	}
	source.holderCount.Add(1)
	r.size, r.charge, r.tierIndex, r.holderCount = source.size, source.charge, source.tierIndex, source.holderCount
	r.shared = source.shared
	return true
}

func (r *Reservation) setSize(ctx context.Context, size int) error {
	if size == 0 {
		r.Release()
		return nil
	}
	tiers, index := r.Share.tiers, r.Share.findTier(size)
	maxSize := r.Share.getMaxSize()
	if size > maxSize {
		return newTooLargeError(size, maxSize)
	}
	if r.size > 0 && index <= r.tierIndex {
		if r.resizeWithinTier(ctx, size) {
			return nil
		}
		index = r.tierIndex + 1
	}
	if index < len(tiers) {
		charge, replacedSize := min(max(size, tiers[index].MinCharge), maxSize), 0
		if r.size > 0 && tiers[r.tierIndex].limit != nil {
			replacedSize = r.charge
		}
		if shared := tiers[index].acquireNew(ctx, charge, replacedSize); shared != nil {
			r.replaceCharge(size, charge, index, shared)
			return nil
		}
	}
	return errcode.New(errcode.Overloaded, "requests and responses already fill their memory budget; retry later")
}

// Grow makes r cover size, or the last tier if nothing else does. In that tier it reserves
// finalSize at once, because growing reservations would wait for each other there. In the others
// it adds only half of size, so that a few slow uploads cannot fill them.
func (r *Reservation) Grow(ctx context.Context, size, finalSize int) error {
	if size <= r.size {
		return nil
	}
	if ceilingSize := ComputeCeiling(r.Share.limit.Size()); ceilingSize > 0 && size > ceilingSize {
		return newTooLargeError(size, ceilingSize)
	}
	tiers := r.Share.tiers
	for _, t := range tiers[:len(tiers)-1] {
		if size <= t.MaxSize {
			return r.Resize(ctx, min(max(size, finalSize), size+size/2, t.MaxSize))
		}
	}
	return r.Resize(ctx, min(max(size, finalSize), r.Share.getMaxSize()))
}

// resizeWithinTier waits only in the last tier. Reservations that fill a tier and grow
// would wait for each other, so Resize moves them to the next one.
func (r *Reservation) resizeWithinTier(ctx context.Context, size int) (isResized bool) {
	held := r.Share.tiers[r.tierIndex]
	increase := min(max(size, held.MinCharge), r.Share.getMaxSize()) - r.charge
	switch {
	case increase <= 0:
		held.release(r.shared, -increase)
	case held.tryAcquire(r.shared, increase, false):
	case r.tierIndex < len(r.Share.tiers)-1 || !held.acquire(ctx, increase, r.charge, 0):
		return false
	}
	r.Share.ReservedBytes.Add(int64(increase))
	r.size, r.charge = size, r.charge+increase
	return true
}

// Release empties r. It does nothing for the zero Reservation.
func (r *Reservation) Release() {
	if r.size == 0 {
		return
	}
	if held := r.Share.tiers[r.tierIndex]; r.holderCount != nil && r.holderCount.Add(-1) > 0 {
		held.releaseOwn(r.charge)
	} else {
		r.Share.ReservedBytes.Add(-int64(r.charge))
		held.release(r.shared, r.charge)
	}
	r.size, r.charge, r.holderCount = 0, 0, nil
}
