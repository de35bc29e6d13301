package reliable

import (
	"slices"
	"sync"
	"sync/atomic"
)

// maxDecodingSize bounds the incomplete groups of all Conns of one Budget.
const maxDecodingSize = 128 << 20

// Budget bounds the receive memory of all the Conns that share it. It is safe
// for concurrent use.
type Budget struct {
	decodingSize atomic.Int64

	mutex     sync.Mutex
	available int
	// waiting is served in order, so that small transfers cannot starve a large one.
	waiting []*Reservation
}

// NewBudget returns a Budget that admits size bytes of transfers at a time.
func NewBudget(size int) *Budget { return &Budget{available: size} }

// Reservation is a transfer's claim on a Budget.
type Reservation struct {
	budget    *Budget
	size      int
	isGranted atomic.Bool
}

func (b *Budget) reserveMemory(size int) *Reservation {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	reservation := &Reservation{budget: b, size: size}
	b.waiting = append(b.waiting, reservation)
	b.grantWaiting()
	return reservation
}

func (b *Budget) grantWaiting() {
	for len(b.waiting) > 0 && b.waiting[0].size <= b.available {
		reservation := popFront(&b.waiting)
		b.available -= reservation.size
		reservation.isGranted.Store(true)
	}
}

// Release returns the memory, or withdraws the claim. It accepts nil.
func (r *Reservation) Release() {
	if r == nil {
		return
	}
	b := r.budget
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if r.isGranted.Swap(false) {
		b.available += r.size
	} else {
		removeElement(&b.waiting, r)
	}
	b.grantWaiting()
}

// popFront removes the first element. An emptied queue frees its array, which
// keeps idle Conns small.
func popFront[T any](queue *[]T) T {
	first := (*queue)[0]
	clear((*queue)[:1])
	*queue = (*queue)[1:]
	if len(*queue) == 0 {
		*queue = nil
	}
	return first
}

// removeElement takes time proportional to the index of element, if present.
func removeElement[T comparable](queue *[]T, element T) {
	if index := slices.Index(*queue, element); index >= 0 {
		copy((*queue)[1:], (*queue)[:index])
		popFront(queue)
	}
}
