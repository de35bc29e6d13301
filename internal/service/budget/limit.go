package budget

import (
	"math"
	"sync"
	"sync/atomic"

	"github.com/hulvane/epilog/internal/model/errcode"
)

const (
	// ceilingPercent of the memory limit is for all reservations beyond the first tiers together. On a node
	// of 2 GB that admits the largest transaction. Decoding and garbage take up to as much again.
	ceilingPercent = 32
	// The last tiers leave 1/lastTierHeadroomDivisor of the ceiling to the others, so that
	// an import or an export cannot delay a rule set.
	lastTierHeadroomDivisor = 4
	// Under pressure, each kind of client memory keeps 1/floorDivisor of the limit. The node's own work
	// can cause the pressure, and it must then still serve.
	floorDivisor = 16
)

// ErrPressure refuses what AdmitsCount does not admit.
var ErrPressure = errcode.New(errcode.Overloaded, "the node is near its memory limit; retry later")

// Limit is the memory limit of a process, as all Shares see it. A nil *Limit limits nothing.
// It is safe for concurrent use.
//
// Two mechanisms enforce it. The ceiling bounds the sum of the large reservations, which is known before their memory
// is allocated. Connections, calls and watches take no reservation: each needs little, but how much depends on
// libraries and on the client. So the process measures itself, and sets the pressure while it is near the limit.
type Limit struct {
	size atomic.Int64
	// ceiling has a capacity of ComputeCeiling, or of the floor under pressure. mutex orders the changes of that.
	ceiling     *pool
	mutex       sync.Mutex
	hasPressure atomic.Bool
	// lastTierSize is the part of ceiling that the last tiers hold.
	lastTierSize atomic.Int64
}

func newLimit(size int64) *Limit {
	if size <= 0 {
		return nil
	}
	l := &Limit{ceiling: newPool(ComputeCeiling(size))}
	l.size.Store(size)
	return l
}

// ComputeCeiling returns the bytes that all large requests together may take of memoryLimit, or 0 if that is 0.
func ComputeCeiling(memoryLimit int64) int {
	return int(min(memoryLimit, math.MaxInt)) / 100 * ceilingPercent
}

// Size returns the limit in bytes, or 0 if there is none.
func (l *Limit) Size() int64 {
	if l == nil {
		return 0
	}
	return l.size.Load()
}

// SetSize changes the limit of a running process to a positive size. The ceiling follows it. The tiers keep their
// capacity, so only a new Budget uses all of a higher limit.
func (l *Limit) SetSize(size int64) {
	if l.size.Swap(size) != size {
		l.resizeCeiling()
	}
}

// SetPressure says whether the process is near its limit. Meanwhile clients keep only their floor: further
// reservations wait, AdmitsCount refuses, and stalled transfers end.
func (l *Limit) SetPressure(hasPressure bool) {
	l.hasPressure.Store(hasPressure)
	l.resizeCeiling()
}

func (l *Limit) resizeCeiling() {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.HasPressure() {
		// One large transaction can cause the pressure and exceed the floor, which would keep out every smaller one.
		l.ceiling.setCapacity(min(l.GetFloorCount(1)+int(l.lastTierSize.Load()), ComputeCeiling(l.Size())))
	} else {
		l.ceiling.setCapacity(ComputeCeiling(l.Size()))
	}
}

// getHeadroom returns what the last tiers leave of the ceiling.
func (l *Limit) getHeadroom() int { return ComputeCeiling(l.Size()) / lastTierHeadroomDivisor }

// getMaxReservationSize returns the most that the ceiling admits at once.
func (l *Limit) getMaxReservationSize() int {
	if l == nil {
		return math.MaxInt
	}
	return ComputeCeiling(l.Size()) - l.getHeadroom()
}

// HasPressure returns the last argument of SetPressure.
func (l *Limit) HasPressure() bool { return l != nil && l.hasPressure.Load() }

// GetFloorCount returns how many things without a reservation may exist under pressure, if each takes up to size bytes.
func (l *Limit) GetFloorCount(size int) int { return int(l.Size() / floorDivisor / int64(size)) }

// AdmitsCount reports whether count things without a reservation, of up to size bytes each, may exist now.
func (l *Limit) AdmitsCount(count int64, size int) bool {
	return !l.HasPressure() || count <= int64(l.GetFloorCount(size))
}

// fitTier returns full, reduced for a node with less than fullTierLimit, or with a ceiling below its MaxSize.
func (l *Limit) fitTier(full Tier) Tier {
	if l == nil {
		return full
	}
	full.MaxSize = min(full.MaxSize, l.getMaxReservationSize())
	full.MinCharge = min(full.MinCharge, full.MaxSize)
	full.Capacity = max(full.MaxSize, int(float64(full.Capacity)*min(float64(l.Size())/fullTierLimit, 1)))
	return full
}
