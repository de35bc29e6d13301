package simnet

import (
	"bytes"
	"cmp"
	"math/rand/v2"
	"net/netip"
	"time"
)

const (
	// PacketOverhead is the IPv4, UDP and transport bytes that a link carries in
	// addition to each payload.
	PacketOverhead = 60
	// maxQueueDelay is the length of each link's queue. Beyond it, packets are dropped.
	maxQueueDelay = 50 * time.Millisecond
	reorderDelay  = 10 * time.Millisecond
)

// Conditions apply to each direction of every path.
type Conditions struct {
	// Loss, Duplication and Reordering are independent probabilities for each
	// packet. A reordered packet takes 10 ms longer.
	Loss, Duplication, Reordering float64
	// Jitter is the largest random extra delay of a packet.
	Jitter time.Duration
	// A path loses all packets of a period of BurstDuration with probability
	// BurstLoss.
	BurstLoss     float64
	BurstDuration time.Duration
}

// Network connects hosts. Its exported fields may change between events.
type Network struct {
	Scheduler
	Conditions Conditions
	// IsBlocked, if set, reports whether a partition drops what from sends to to.
	IsBlocked func(from, to *Host) bool

	seed   uint64
	random *rand.Rand
	hosts  map[netip.AddrPort]*Host
}

// NewNetwork returns a Network without hosts, loss or partitions.
func NewNetwork(seed uint64) *Network {
	return &Network{seed: seed, random: rand.New(rand.NewPCG(seed, 0)), hosts: map[netip.AddrPort]*Host{}}
}

// NewRandom returns a generator that is derived from the network's seed.
func (n *Network) NewRandom() *rand.Rand {
	return rand.New(rand.NewPCG(n.random.Uint64(), n.random.Uint64()))
}

// Host is one core and one socket behind a full-duplex link. Its exported fields may change
// between events.
type Host struct {
	Address netip.AddrPort
	Region  Region
	// LinkRate is in bytes per second, each way.
	LinkRate int64
	// UplinkRate and UplinkQueueDelay, unless zero, replace LinkRate and the length of the queue for what it sends.
	UplinkRate       int64
	UplinkQueueDelay time.Duration
	// QueueDelay, unless zero, replaces maxQueueDelay.
	QueueDelay time.Duration
	// ExtraDelay is added to each packet that the host receives, as by a longer route.
	ExtraDelay time.Duration
	// Costs and the work of Compute take Slowdown times as long on this host.
	Costs    Costs
	Slowdown float64
	// BusyTime sums those times.
	BusyTime time.Duration
	// Receive handles a datagram, and owns payload. Nil drops it, as after a crash.
	Receive func(from *Host, payload []byte)
	// Index counts the hosts that were added before this one.
	Index int
	// These counters include PacketOverhead.
	BytesSent, BytesReceived int64
	// OverflowCount counts the packets that the link's queues dropped.
	OverflowCount int64

	network                     *Network
	egressFreeAt, ingressFreeAt time.Duration
	processor
}

// AddHost adds a host at an unused address.
func (n *Network) AddHost(address netip.AddrPort, region Region, linkRate int64) *Host {
	host := &Host{Address: address, Region: region, LinkRate: linkRate, Slowdown: 1, Index: len(n.hosts), network: n}
	n.hosts[address] = host
	return host
}

// HashPath returns a number in [0, 1) that is fixed for a seed, a directed path
// and salt. It lets IsBlocked cut a fraction of all paths without a table.
func (n *Network) HashPath(from, to *Host, salt uint64) float64 {
	var generator rand.PCG
	generator.Seed(n.seed, uint64(from.Index)<<32|uint64(to.Index))
	generator.Seed(generator.Uint64(), salt)
	return float64(generator.Uint64()>>11) / (1 << 53)
}

func (n *Network) drawEvent(probability float64) bool {
	return probability > 0 && n.random.Float64() < probability
}

func (n *Network) isLost(from, to *Host) bool {
	conditions := &n.Conditions
	return n.drawEvent(conditions.Loss) || (n.IsBlocked != nil && n.IsBlocked(from, to)) ||
		(conditions.BurstDuration > 0 &&
			n.HashPath(from, to, uint64(n.now/conditions.BurstDuration)) < conditions.BurstLoss)
}

// Send transmits copies of payloads.
func (h *Host) Send(address netip.AddrPort, payloads ...[]byte) {
	network, to := h.network, h.network.hosts[address]
	for _, payload := range payloads {
		h.BytesSent += int64(len(payload) + PacketOverhead)
		departure := network.now
		if h.Costs.SendPacket > 0 {
			h.chargeTime(h.Costs.SendPacket)
			departure = h.freeAt
		}
		if !h.enqueuePacket(departure, &h.egressFreeAt, payload) || to == nil || network.isLost(h, to) {
			continue
		}
		h.propagatePacket(to, bytes.Clone(payload))
		if network.drawEvent(network.Conditions.Duplication) {
			h.propagatePacket(to, bytes.Clone(payload))
		}
	}
}

// enqueuePacket advances freeAt by the packet's time on the link, or reports that
// the queue is full.
func (h *Host) enqueuePacket(now time.Duration, freeAt *time.Duration, payload []byte) bool {
	rate, queueDelay := h.LinkRate, cmp.Or(h.QueueDelay, maxQueueDelay)
	if freeAt == &h.egressFreeAt {
		rate, queueDelay = cmp.Or(h.UplinkRate, rate), cmp.Or(h.UplinkQueueDelay, queueDelay)
	}
	if *freeAt-now > queueDelay {
		h.OverflowCount++
		return false
	}
	*freeAt = max(*freeAt, now) + time.Duration(int64(len(payload)+PacketOverhead)*int64(time.Second)/rate)
	return true
}

func (h *Host) propagatePacket(to *Host, payload []byte) {
	network := h.network
	arrival := h.egressFreeAt + RoundTrip(h.Region, to.Region)/2 + to.ExtraDelay
	if jitter := network.Conditions.Jitter; jitter > 0 {
		arrival += time.Duration(network.random.Int64N(int64(jitter)))
	}
	if network.drawEvent(network.Conditions.Reordering) {
		arrival += reorderDelay
	}
	network.ScheduleAt(arrival, func() {
		// The sender's link has already added the serialization delay once.
		dequeueAt := to.ingressFreeAt
		if !to.enqueuePacket(network.now, &to.ingressFreeAt, payload) {
			return
		}
		to.BytesReceived += int64(len(payload) + PacketOverhead)
		if dequeueAt <= network.now {
			to.deliverPacket(h, payload)
		} else {
			network.ScheduleAt(dequeueAt, func() { to.deliverPacket(h, payload) })
		}
	})
}
