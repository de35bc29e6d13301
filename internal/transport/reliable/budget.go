package reliable

import (
	"math"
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
	// classes is in ascending order of maxSize. A request keeps its memory until it is answered, which
	// can take minutes for a large one, so each class has memory of its own.
	classes [3]sizeClass
	// maxRequestSize is that above which a request is discarded, because it could never be admitted.
	maxRequestSize int
}

// sizeClass admits the transfers of up to maxSize bytes that no smaller class takes.
type sizeClass struct {
	maxSize int

	mutex     sync.Mutex
	available int
	// waiting is served in order, so that small transfers cannot starve a large one.
	waiting []*Reservation
}

// NewBudget returns a Budget that admits size bytes of large transfers at a time, and
// five sixteenths of that in much smaller ones.
func NewBudget(size int) *Budget {
	return &Budget{maxRequestSize: math.MaxInt, classes: [...]sizeClass{
		{maxSize: size / 512, available: size / 16}, {maxSize: size / 30, available: size / 4},
		{maxSize: math.MaxInt, available: size},
	}}
}

// LimitTo reduces an unused b for a process that can spare size bytes for large transfers. size must cover every
// message but a request. The smaller classes keep room for several transfers, since Raft and catch-up use them.
func (b *Budget) LimitTo(size int) {
	medium, large := &b.classes[1], &b.classes[2]
	medium.available = min(medium.available, max(size/2, 2*medium.maxSize))
	large.available, b.maxRequestSize = min(large.available, size), size
}

// Reservation is a transfer's claim on a Budget.
type Reservation struct {
	class     *sizeClass
	size      int
	isGranted atomic.Bool
}

func (b *Budget) reserveMemory(size int) *Reservation {
	index := 0
	for size > b.classes[index].maxSize {
		index++
	}
	c := &b.classes[index]
	c.mutex.Lock()
	defer c.mutex.Unlock()
	reservation := &Reservation{class: c, size: size}
	c.waiting = append(c.waiting, reservation)
	c.grantWaiting()
	return reservation
}

func (c *sizeClass) grantWaiting() {
	for len(c.waiting) > 0 && c.waiting[0].size <= c.available {
		reservation := popFront(&c.waiting)
		c.available -= reservation.size
		reservation.isGranted.Store(true)
	}
}

// Release returns the memory, or withdraws the claim. It accepts nil.
func (r *Reservation) Release() {
	if r == nil {
		return
	}
	c := r.class
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if r.isGranted.Swap(false) {
		c.available += r.size
	} else {
		removeElement(&c.waiting, r)
	}
	c.grantWaiting()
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
