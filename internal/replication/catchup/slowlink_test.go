package catchup

import (
	"context"
	"log/slog"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/hulvane/epilog/internal/base/syncutil/virtualtime"
	"github.com/hulvane/epilog/internal/model/block"
	"github.com/hulvane/epilog/internal/model/block/blocktest"
	"github.com/hulvane/epilog/internal/model/kv"
	"github.com/hulvane/epilog/internal/model/peer"
	"github.com/hulvane/epilog/internal/replication/gossip"
	"github.com/hulvane/epilog/internal/transport"
	"github.com/hulvane/epilog/internal/transport/transporttest"
)

// startGossip gives every node the live log through real gossip, and returns the first node's Runner.
func (c *testCluster) startGossip() (leader *gossip.Runner) {
	var peers []peer.Info
	for _, node := range c.nodes {
		peers = append(peers, node.info)
	}
	for _, node := range c.nodes {
		runner := gossip.NewRunner(gossip.Config{
			Self: node.info, Endpoint: node.endpoint, Verifier: blocktest.Key{}, Log: node.store,
			Deliver: node.Applier.Deliver, IsPaused: node.Receiver.IsGossipPaused,
			Logger: slog.New(slog.DiscardHandler),
		})
		runner.SetPeers(peers)
		node.Receiver.SetPeers(peers)
		ctx, cancel := context.WithCancel(context.Background())
		result := make(chan error)
		go func() { result <- runner.Run(ctx) }()
		c.t.Cleanup(func() {
			cancel()
			requireNoError(c.t, <-result)
		})
		if leader == nil {
			leader = runner
			leader.SetLeader(true)
		}
	}
	return leader
}

// The link is slower than configured, and has a quarter more than the live log needs.
func TestCatchUpEndsOnLinkWithQuarterToSpare(t *testing.T) {
	const (
		blockInterval, blockSize = 50 * time.Millisecond, 20_000
		outage                   = 15 * time.Second
		// The spare quarter fetches a second of outage in a little under four.
		recoveryTimeout = 6 * outage
	)
	t.Parallel()
	virtualtime.RunTest(t, func(t *testing.T) {
		network := transporttest.NewNetwork(t)
		network.SetConditions(transporttest.Conditions{Delay: 10 * time.Millisecond})
		cluster := newClusterOnNetwork(t, func(info peer.Info) *transport.Endpoint {
			return network.Listen(info.Name, info.Role)
		})
		cluster.linkBytesPerSecond = linkBytesPerSecond
		voter := cluster.addNode(peer.Voter)
		for range 4 {
			cluster.addNode(peer.Replica)
		}
		slow, leader := cluster.nodes[4], cluster.startGossip()
		value, random := make([]byte, blockSize), rand.NewChaCha8([32]byte{})
		writeFor := func(duration time.Duration) {
			for range duration / blockInterval {
				_, _ = random.Read(value)
				cluster.chain.Time = time.Now().UnixNano()
				sealed := cluster.chain.SealOps(blocktest.Put("key", string(value)))
				leader.Publish(sealed)
				requireNoError(t, voter.Applier.Apply(sealed))
				leader.NoteApplied(sealed.Position())
				leader.Confirm(sealed.Position(), time.Now())
				time.Sleep(blockInterval)
			}
		}
		countWireBytes := func() float64 {
			const headerSize = 28
			stats := slow.endpoint.Stats()
			return float64(stats.BytesReceived + headerSize*stats.PacketsReceived)
		}
		writeFor(10 * time.Second)
		before := countWireBytes()
		writeFor(5 * time.Second)
		liveBitsPerSecond := 8 * (countWireBytes() - before) / 5
		network.SetLink(slow.info.Address,
			transporttest.Link{BitsPerSecond: 1.25 * liveBitsPerSecond, Buffer: 200 * time.Millisecond})

		slow.endpoint.SetIsolated(true)
		writeFor(outage)
		slow.endpoint.SetIsolated(false)
		healedAt := time.Now()
		for cluster.chain.Head.Sequence-slow.store.Head().Sequence > uint64(time.Second/blockInterval) {
			if writeFor(time.Second); time.Since(healedAt) > recoveryTimeout {
				t.Fatalf("head is %d of %d at %v after the outage; progress %+v", slow.store.Head().Sequence,
					cluster.chain.Head.Sequence, recoveryTimeout, slow.Progress())
			}
		}
		if slow.Stats().Receiver.ReceivedBytes == 0 {
			t.Error("gossip alone closed the gap, expected a catch-up")
		}
		t.Logf("current after %v at %.1f Mbit/s of live traffic", time.Since(healedAt), liveBitsPerSecond/1e6)
	})
}

// The leader after a vouch gives up on a holder's writes once catch-up has not been working for 30 s.
func TestCatchUpIsWorkingOnlyWhileASourceSends(t *testing.T) {
	const sampleInterval, maxIdleDuration = 100 * time.Millisecond, 30 * time.Second
	t.Parallel()
	virtualtime.RunTest(t, func(t *testing.T) {
		network := transporttest.NewNetwork(t)
		cluster := newClusterOnNetwork(t, func(info peer.Info) *transport.Endpoint {
			return network.Listen(info.Name, info.Role)
		})
		source, value := cluster.addNode(peer.Replica), make([]byte, 3<<20)
		_, _ = rand.NewChaCha8([32]byte{}).Read(value)
		cluster.commitBody(&block.Body{Transactions: []block.Transaction{
			{Modifies: true, Ops: []kv.Op{blocktest.Put("key", string(value))}},
		}})
		cluster.compactLog(source)
		slow := cluster.addNode(peer.Voter)
		network.SetLink(slow.info.Address, transporttest.Link{BitsPerSecond: 200e3, Buffer: 200 * time.Millisecond})
		slow.useSources(source)
		cluster.commitWrites(1)
		measureLongestIdleTime := func(duration time.Duration) (longest time.Duration) {
			for start, workingAt := time.Now(), time.Now(); time.Since(start) < duration; time.Sleep(sampleInterval) {
				if slow.Progress().IsWorking() {
					workingAt = time.Now()
				}
				longest = max(longest, time.Since(workingAt))
			}
			return longest
		}
		if idle := measureLongestIdleTime(2 * maxIdleDuration); idle > maxIdleDuration/3 ||
			slow.Progress().ReceivedBytes > 1<<20 {
			t.Errorf("idle for %v with %+v, expected work on one incomplete chunk", idle, slow.Progress())
		}
		source.endpoint.SetIsolated(true)
		if idle := measureLongestIdleTime(3 * maxIdleDuration); idle < maxIdleDuration {
			t.Errorf("idle for %v without a source, expected at least %v", idle, maxIdleDuration)
		}
	})
}

func TestCatchUpWithTheLongestRoundTripOfAHandshake(t *testing.T) {
	virtualtime.RunTest(t, func(t *testing.T) {
		network := transporttest.NewNetwork(t)
		network.SetConditions(transporttest.Conditions{Delay: 1400 * time.Millisecond})
		cluster := newClusterOnNetwork(t, func(info peer.Info) *transport.Endpoint {
			return network.Listen(info.Name, info.Role)
		})
		source := cluster.addNode(peer.Replica)
		cluster.commitWrites(10)
		cluster.compactLog(source)
		receiver := cluster.addNode(peer.Replica)
		receiver.useSources(source)
		time.Sleep(time.Minute)
		cluster.waitUntilCurrent(receiver, 1)
	})
}
