package netem

import (
	"container/heap"
	"math/rand/v2"
	"sync"
	"time"

	"github.com/hulvane/epilog/internal/base/syncutil"
)

const (
	// maxQueueDelay is the depth of a link's drop-tail queue, typical of an access router.
	maxQueueDelay = 50 * time.Millisecond
	// maxInboundPackets holds 1 Gbit/s for 0.8 s, which exceeds any terrestrial delay.
	maxInboundPackets = 1 << 16
	// lateThreshold is well above the runtime's timer resolution of 1 ms.
	lateThreshold = 5 * time.Millisecond
)

type packet struct {
	// due is when the packet reaches the receiver's link or, once crossedLink is
	// set, the receiver. Times count from Network.epoch.
	due         time.Duration
	crossedLink bool
	size        int
	data        [MTU]byte
}

var packetPool = sync.Pool{New: func() any { return new(packet) }}

type packetHeap []*packet

func (h packetHeap) Len() int           { return len(h) }
func (h packetHeap) Less(i, j int) bool { return h[i].due < h[j].due }
func (h packetHeap) Swap(i, j int)      { h[i], h[j] = h[j], h[i] }
func (h *packetHeap) Push(element any)  { *h = append(*h, element.(*packet)) }

func (h *packetHeap) Pop() any {
	last := (*h)[len(*h)-1]
	*h = (*h)[:len(*h)-1]
	return last
}

// linkQueue serializes packets onto one direction of a link.
type linkQueue struct{ idleAt time.Duration }

// admitPacket advances p.due to the end of its transmission. It returns false
// if the queue is full.
func (q *linkQueue) admitPacket(p *packet, bitsPerSecond int64) bool {
	if bitsPerSecond == 0 {
		return true
	}
	if q.idleAt-p.due > maxQueueDelay {
		return false
	}
	q.idleAt = max(q.idleAt, p.due) + time.Duration(int64(p.size)*8*int64(time.Second)/bitsPerSecond)
	p.due = q.idleAt
	return true
}

// forwardPackets moves what h sends to its receivers' queues until the device is closed.
func (h *Host) forwardPackets(random *rand.Rand) {
	var uplink linkQueue
	for {
		p := packetPool.Get().(*packet)
		size, err := h.device.Read(p.data[:])
		if err != nil {
			return
		}
		p.size, p.due, p.crossedLink = size, time.Since(h.network.epoch), false
		if !h.routePacket(p, &uplink, random) {
			packetPool.Put(p)
		}
	}
}

// routePacket reports whether a receiver took ownership of p.
func (h *Host) routePacket(p *packet, uplink *linkQueue, random *rand.Rand) bool {
	receiver := h.network.findDestination(p.data[:p.size])
	if receiver == nil {
		return false
	}
	if !uplink.admitPacket(p, h.uplinkBitsPerSecond.Load()) {
		h.overflowed.Add(1)
		return false
	}
	path := (*h.network.paths.Load())[h.index*len(h.network.hosts)+receiver.index]
	if path.Blocked || !passFirewalls(p.data[:p.size], h, receiver) || random.Float64() < path.Loss {
		h.lost.Add(1)
		return false
	}
	p.due += path.Delay
	if path.Jitter > 0 {
		p.due += time.Duration(random.Int64N(int64(path.Jitter)))
	}
	return receiver.enqueuePacket(p)
}

func (h *Host) enqueuePacket(p *packet) bool {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	if len(h.inbound) >= maxInboundPackets {
		h.overflowed.Add(1)
		return false
	}
	heap.Push(&h.inbound, p)
	if h.inbound[0] == p {
		syncutil.Notify(h.wake)
	}
	return true
}

// deliverPackets writes inbound packets to the device when they are due.
func (h *Host) deliverPackets() {
	var downlink linkQueue
	timer := time.NewTimer(0)
	defer timer.Stop()
	for {
		now := time.Since(h.network.epoch)
		p, wait := h.takeDuePacket(now, &downlink)
		if p == nil {
			timer.Reset(wait)
			select {
			case <-timer.C:
			case <-h.wake:
			case <-h.network.closed:
				return
			}
			continue
		}
		if now-p.due > lateThreshold {
			h.late.Add(1)
		}
		if _, err := h.device.Write(p.data[:p.size]); err == nil {
			h.delivered.Add(1)
			h.receivedBytes.Add(uint64(p.size))
		}
		packetPool.Put(p)
	}
}

// takeDuePacket returns a packet that has crossed the downlink by now, or else
// how long to wait for the next one.
func (h *Host) takeDuePacket(now time.Duration, downlink *linkQueue) (*packet, time.Duration) {
	// A wakeup costs more than a packet, so closely spaced packets share one.
	const minWait = 250 * time.Microsecond
	h.mutex.Lock()
	defer h.mutex.Unlock()
	for len(h.inbound) > 0 {
		switch p := h.inbound[0]; {
		case p.due > now:
			return nil, max(p.due-now, minWait)
		case p.crossedLink:
			return heap.Pop(&h.inbound).(*packet), 0
		case downlink.admitPacket(p, h.downlinkBitsPerSecond.Load()):
			p.crossedLink = true
			heap.Fix(&h.inbound, 0)
		default:
			h.overflowed.Add(1)
			packetPool.Put(heap.Pop(&h.inbound))
		}
	}
	return nil, time.Hour
}
