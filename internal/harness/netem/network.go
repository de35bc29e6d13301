// Package netem emulates a wide-area network between processes on one Linux
// machine, without their cooperation and without the kernel's netem.
//
// Each Host is a network namespace with a loopback interface and one TUN
// device. The emulator moves IPv4 packets between the devices and applies loss,
// delay, link rates and partitions. No packet can reach the machine's own
// network. It needs CAP_SYS_ADMIN and CAP_NET_ADMIN: run as root, or under
// "unshare --user --map-root-user --net".
package netem

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"net/netip"
	"slices"
	"sync"
	"sync/atomic"
	"time"
)

const (
	// MTU is the size of the largest packet.
	MTU = 1500
	// MaxHostCount bounds the matrix of paths.
	MaxHostCount = 2048
)

// Path describes one direction between two hosts.
type Path struct {
	Delay time.Duration
	// Jitter adds a uniform delay in [0, Jitter) to each packet, which reorders packets.
	Jitter time.Duration
	// Loss is the independent probability that a packet is dropped.
	Loss float64
	// Blocked drops every packet.
	Blocked bool
}

// Stats counts packets since the network was created.
type Stats struct {
	Delivered uint64
	// Lost counts drops by Path.Loss and Path.Blocked.
	Lost uint64
	// Overflowed counts drops by a full link queue.
	Overflowed uint64
	// Late counts deliveries more than lateThreshold after their due time. They
	// show that the emulator lacked CPU and added delay of its own.
	Late uint64
}

// Network is a set of hosts and the paths between them. It is safe for concurrent use.
type Network struct {
	hosts   []*Host
	epoch   time.Time
	closed  chan struct{}
	workers sync.WaitGroup

	updateMutex sync.Mutex
	// paths is immutable and indexed by from*len(hosts) + to.
	paths atomic.Pointer[[]Path]
}

// GetAddress returns the address that the host at hostIndex has in every Network.
func GetAddress(hostIndex int) netip.Addr {
	return netip.AddrFrom4([4]byte{10, 200, byte((hostIndex + 1) >> 8), byte(hostIndex + 1)})
}

// New creates hostCount hosts joined by paths without loss, delay or rate
// limit. The seed determines the draws for loss and jitter.
func New(hostCount int, seed uint64) (*Network, error) {
	if hostCount < 1 || hostCount > MaxHostCount {
		return nil, fmt.Errorf("hostCount %d is outside [1, %d]", hostCount, MaxHostCount)
	}
	network := &Network{epoch: time.Now(), closed: make(chan struct{})}
	network.paths.Store(new(make([]Path, hostCount*hostCount)))
	for index := range hostCount {
		namespace, device, err := createNamespace(GetAddress(index))
		if err != nil {
			return nil, errors.Join(fmt.Errorf("create emulated host %d: %w", index, err), network.Close())
		}
		network.hosts = append(network.hosts, &Host{
			network: network, index: index, namespace: namespace, device: device, wake: make(chan struct{}, 1),
		})
	}
	for _, host := range network.hosts {
		network.workers.Go(func() { host.forwardPackets(rand.New(rand.NewPCG(seed, uint64(host.index)))) })
		network.workers.Go(host.deliverPackets)
	}
	return network, nil
}

// Host returns the host at hostIndex.
func (n *Network) Host(hostIndex int) *Host { return n.hosts[hostIndex] }

// UpdatePaths calls update for each direction between each two hosts, then
// applies all changes at once. Packets in flight are unaffected.
func (n *Network) UpdatePaths(update func(from, to int, path *Path)) {
	n.updateMutex.Lock()
	defer n.updateMutex.Unlock()
	paths := slices.Clone(*n.paths.Load())
	for i := range paths {
		if from, to := i/len(n.hosts), i%len(n.hosts); from != to {
			update(from, to, &paths[i])
		}
	}
	n.paths.Store(&paths)
}

// BlockOneWay drops what senders send to receivers, in addition to earlier partitions.
func (n *Network) BlockOneWay(senders, receivers []int) {
	n.UpdatePaths(func(from, to int, path *Path) {
		path.Blocked = path.Blocked || slices.Contains(senders, from) && slices.Contains(receivers, to)
	})
}

// Partition drops all packets between two sets of hosts.
func (n *Network) Partition(side, otherSide []int) {
	n.BlockOneWay(side, otherSide)
	n.BlockOneWay(otherSide, side)
}

// Heal ends every partition. Loss and delay remain.
func (n *Network) Heal() {
	n.UpdatePaths(func(_, _ int, path *Path) { path.Blocked = false })
}

// Stats returns the counters of all hosts together.
func (n *Network) Stats() Stats {
	var stats Stats
	for _, host := range n.hosts {
		stats.Delivered += host.delivered.Load()
		stats.Lost += host.lost.Load()
		stats.Overflowed += host.overflowed.Load()
		stats.Late += host.late.Load()
	}
	return stats
}

// Close stops forwarding; call it once. The kernel removes each namespace when
// its last process has exited.
func (n *Network) Close() error {
	close(n.closed)
	var err error
	for _, host := range n.hosts {
		err = errors.Join(err, host.device.Close(), host.namespace.Close())
	}
	n.workers.Wait()
	return err
}

// findDestination returns the host that an IPv4 packet is addressed to, or nil.
func (n *Network) findDestination(packet []byte) *Host {
	const headerSize, destinationOffset = 20, 16
	if len(packet) < headerSize || packet[0]>>4 != 4 {
		return nil
	}
	address := [4]byte(packet[destinationOffset:headerSize])
	index := int(address[2])<<8 + int(address[3]) - 1
	if index < 0 || index >= len(n.hosts) || netip.AddrFrom4(address) != GetAddress(index) {
		return nil
	}
	return n.hosts[index]
}
