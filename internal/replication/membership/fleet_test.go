package membership

import (
	"bytes"
	"context"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"net/netip"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/hulvane/epilog/internal/base/syncutil"
	"github.com/hulvane/epilog/internal/model/peer"
	"github.com/hulvane/epilog/internal/transport"
)

// testFleet runs real Memberships on an in-memory network, in synctest's virtual time.
type testFleet struct {
	t         *testing.T
	nodes     []*testNode
	loss      float64
	sentBytes atomic.Int64
	// streamCount counts the calls of callStream.
	streamCount atomic.Int64
	// dropsAnnouncements makes the network lose each datagram that announces a member.
	dropsAnnouncements atomic.Bool

	// mutex guards random, and each node's side and handlers.
	mutex  sync.Mutex
	random *rand.Rand
}

// testNode implements Endpoint. Its port is its index in the fleet plus one.
type testNode struct {
	*Membership
	fleet     *testFleet
	info      peer.Info
	directory string
	stop      func()
	// sentBytes counts only datagrams.
	sentBytes atomic.Int64

	side           int
	handleDatagram func(transport.Identity, []byte)
	handleCall     func(context.Context, transport.Identity, []byte) ([]byte, error)
}

// startFleet starts all nodes at once, with the first two as seeds.
func startFleet(t *testing.T, nodeCount int, loss float64) *testFleet {
	fleet := &testFleet{t: t, loss: loss, random: rand.New(rand.NewPCG(1, 1))}
	for range nodeCount {
		fleet.addNode()
	}
	for _, node := range fleet.nodes {
		node.start(fleet.nodes[0].info, fleet.nodes[1].info)
	}
	t.Cleanup(func() {
		for _, node := range fleet.nodes {
			node.stop()
		}
		time.Sleep(10 * time.Minute) // memberlist's probe and suspicion timers outlive Shutdown.
	})
	return fleet
}

func (f *testFleet) addNode() *testNode {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	i := len(f.nodes)
	f.nodes = append(f.nodes, &testNode{fleet: f, directory: f.t.TempDir(), info: peer.Info{
		Name: fmt.Sprintf("site-%04d", i), Role: peer.Replica, Region: fmt.Sprint("region-", i%6),
		FailureDomain: fmt.Sprint("host-", i),
		Address:       netip.AddrPortFrom(netip.MustParseAddr("127.0.0.1"), uint16(i+1)),
	}})
	return f.nodes[i]
}

func (n *testNode) start(seeds ...peer.Info) {
	started, err := New(Config{
		Self: n.info, Endpoint: n, Directory: n.directory, Logger: slog.New(slog.DiscardHandler),
	})
	if err != nil {
		n.fleet.t.Fatal(err)
	}
	started.SetSeeds(seeds)
	ctx, cancel := context.WithCancel(context.Background())
	var running sync.WaitGroup
	running.Go(func() {
		if err := started.Run(ctx); err != nil {
			n.fleet.t.Error(err)
		}
		n.HandleCalls(transport.ChannelMembership, nil)
	})
	n.Membership, n.stop = started, func() { cancel(); running.Wait() }
}

func (f *testFleet) setSide(nodes []*testNode, side int) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	for _, node := range nodes {
		node.side = side
	}
}

func (f *testFleet) sumStats() (total Stats) {
	for _, node := range f.nodes {
		stats := node.Stats()
		total.Suspicions += stats.Suspicions
		total.Refutations += stats.Refutations
		total.Deaths += stats.Deaths
		total.AliveMembers += stats.AliveMembers
		total.DeadMembers += stats.DeadMembers
		total.Joins += stats.Joins
	}
	return total
}

// waitForAliveCount returns how long it took until each of nodes saw expected live members.
func (f *testFleet) waitForAliveCount(nodes []*testNode, expected int, timeout time.Duration) time.Duration {
	f.t.Helper()
	start := time.Now()
	for i := 0; i < len(nodes); i++ {
		if actual := nodes[i].Stats().AliveMembers; actual != expected {
			if time.Since(start) > timeout {
				f.t.Fatalf("%s sees %d live members after %v, expected %d", nodes[i].info.Name, actual, timeout,
					expected)
			}
			time.Sleep(time.Second)
			i = -1
		}
	}
	return time.Since(start)
}

// routePacket returns a copy of the receiver's handlers, or nil if the packet is lost.
func (n *testNode) routePacket(to netip.AddrPort) (receiver *testNode, delay time.Duration) {
	n.fleet.mutex.Lock()
	defer n.fleet.mutex.Unlock()
	target := n.fleet.nodes[to.Port()-1]
	delay = time.Duration(1+n.fleet.random.IntN(16)) * 10 * time.Millisecond
	if target.side != n.side || target.handleCall == nil || n.fleet.random.Float64() < n.fleet.loss {
		return nil, delay
	}
	return &testNode{handleDatagram: target.handleDatagram, handleCall: target.handleCall}, delay
}

func (n *testNode) SendDatagrams(to netip.AddrPort, _ transport.Channel, payloads ...[]byte) {
	for _, payload := range payloads {
		if len(payload) > transport.BaseDatagramPayload {
			n.fleet.t.Errorf("datagram of %d bytes exceeds BaseDatagramPayload", len(payload))
		}
		n.fleet.sentBytes.Add(int64(len(payload)))
		n.sentBytes.Add(int64(len(payload)))
		if n.fleet.dropsAnnouncements.Load() && bytes.Contains(payload, []byte("Meta")) {
			continue
		}
		if receiver, delay := n.routePacket(to); receiver != nil {
			payload = bytes.Clone(payload)
			time.AfterFunc(delay, func() {
				receiver.handleDatagram(transport.Identity{Address: n.info.Address}, payload)
			})
		}
	}
}

// Call retransmits after each round trip in which the request was lost.
func (n *testNode) Call(ctx context.Context, to netip.AddrPort, _ transport.Channel, request []byte) ([]byte, error) {
	if request[0] == callStream {
		n.fleet.streamCount.Add(1)
	}
	for ctx.Err() == nil {
		receiver, delay := n.routePacket(to)
		if syncutil.Sleep(ctx, 2*delay) && receiver != nil {
			response, err := receiver.handleCall(ctx, transport.Identity{Address: n.info.Address}, request)
			n.fleet.sentBytes.Add(int64(len(request) + len(response)))
			return response, err
		}
	}
	return nil, ctx.Err()
}

func (n *testNode) HandleDatagrams(_ transport.Channel, handler func(transport.Identity, []byte)) {
	n.fleet.mutex.Lock()
	defer n.fleet.mutex.Unlock()
	n.handleDatagram = handler
}

func (n *testNode) HandleCalls(
	_ transport.Channel, handler func(context.Context, transport.Identity, []byte) ([]byte, error),
) {
	n.fleet.mutex.Lock()
	defer n.fleet.mutex.Unlock()
	n.handleCall = handler
}
