package prefetch_test

import (
	"bytes"
	"context"
	"fmt"
	"math/rand/v2"
	"net/netip"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/hulvane/epilog/internal/base/syncutil"
	"github.com/hulvane/epilog/internal/base/syncutil/virtualtime"
	"github.com/hulvane/epilog/internal/model/block"
	"github.com/hulvane/epilog/internal/model/block/blocktest"
	"github.com/hulvane/epilog/internal/model/kv"
	"github.com/hulvane/epilog/internal/model/peer"
	"github.com/hulvane/epilog/internal/replication/prefetch"
	"github.com/hulvane/epilog/internal/transport"
	"github.com/hulvane/epilog/internal/transport/transporttest"
)

const (
	linkBytesPerSecond = 25_000_000
	attachmentSize     = 100_000
	prefetchID         = 7
)

// fleet is a leader and the nodes below it, in virtual time. The test plays the log.
type fleet struct {
	*testing.T
	network *transporttest.Network
	// mutex guards chain, nodes and isLogStopped, and orders the blocks.
	mutex        sync.Mutex
	isLogStopped bool
	chain        *blocktest.Chain
	leader       *node
	nodes        []*node
	attachments  []*block.Attachment
}

type node struct {
	*prefetch.Runner
	endpoint *transport.Endpoint
	mutex    sync.Mutex
	// environment and position are guarded by mutex.
	environment prefetch.Environment
	position    block.PrefetchPosition
}

func runFleet(t *testing.T, test func(*fleet)) {
	virtualtime.RunTest(t, func(t *testing.T) {
		f := &fleet{T: t, network: transporttest.NewNetwork(t), chain: blocktest.NewChain()}
		f.network.SetConditions(transporttest.Conditions{Loss: 0.05, Delay: 10 * time.Millisecond})
		f.leader = f.addNode(peer.Voter)
		f.network.SetLink(f.leader.getAddress(), transporttest.Link{Delay: 75 * time.Millisecond})
		var heartbeats sync.WaitGroup
		heartbeats.Go(func() {
			for syncutil.Sleep(t.Context(), 40*time.Millisecond) {
				f.applyBody(&block.Body{})
			}
		})
		t.Cleanup(heartbeats.Wait)
		test(f)
	})
}

func (f *fleet) update(change func()) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	change()
}

// applyBody passes a block to the given nodes, or else to all, unless the log is stopped.
func (f *fleet) applyBody(body *block.Body, receivers ...*node) (sealed *block.Block) {
	f.update(func() {
		sealed = block.Seal(f.chain.Head, f.chain.Term, time.Now().UnixNano(), body, blocktest.Key{})
		if len(receivers) == 0 && !f.isLogStopped {
			receivers = f.nodes
		}
		for _, receiver := range receivers {
			receiver.AddBlock(sealed)
		}
	})
	return sealed
}

func (f *fleet) addNode(role peer.Role, parents ...*node) *node {
	n := &node{endpoint: f.network.Listen(fmt.Sprint("node", len(f.nodes)), role)}
	f.network.SetLink(n.getAddress(),
		transporttest.Link{BitsPerSecond: 8 * linkBytesPerSecond, Buffer: 200 * time.Millisecond})
	n.environment.IsStalenessKnown = true
	n.setParents(parents...)
	n.Runner = prefetch.NewRunner(prefetch.Config{
		Role: role, Endpoint: n.endpoint, LinkBytesPerSecond: linkBytesPerSecond, LiftBulkRateLimit: func() {},
		GetEnvironment: func() (environment prefetch.Environment) {
			n.update(func() { environment = n.environment })
			return environment
		},
		OnPosition: func(position block.PrefetchPosition, _ bool) { n.update(func() { n.position = position }) },
	})
	ctx, cancel := context.WithCancel(f.Context())
	var running sync.WaitGroup
	running.Go(func() { _ = n.Run(ctx) })
	f.Cleanup(func() { cancel(); running.Wait() })
	f.update(func() { f.nodes = append(f.nodes, n) })
	return n
}

func (n *node) getAddress() netip.AddrPort { return n.endpoint.LocalAddress() }

func (n *node) update(change func()) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	change()
}

func (n *node) setParents(parents ...*node) {
	var addresses []netip.AddrPort
	for _, parent := range parents {
		addresses = append(addresses, parent.getAddress())
	}
	n.update(func() { n.environment.Parents = addresses })
}

func (n *node) getCount() (count int) {
	n.update(func() { count = int(n.position.GetCount(prefetchID)) })
	return count
}

// announce applies a block that announces count more attachments, at the given nodes or else at all.
func (f *fleet) announce(count int, receivers ...*node) {
	step := &block.PrefetchStep{ID: prefetchID, FirstAnnounced: uint64(len(f.attachments))}
	for range count {
		value := make([]byte, attachmentSize)
		_, _ = rand.NewChaCha8([32]byte{byte(len(f.attachments)), byte(len(f.attachments) >> 8)}).Read(value)
		added := &block.Attachment{Fragment: block.Fragment{Ops: []kv.Op{{Key: []byte("k"), Value: value}}}}
		if err := added.Compress(); err != nil {
			f.Fatal(err)
		}
		f.attachments, step.Announced = append(f.attachments, added), append(step.Announced, added.Info)
	}
	f.leader.AddOwnAttachments(f.attachments[step.FirstAnnounced:])
	f.applyBody(&block.Body{Prefetch: step}, receivers...)
}

// sealInclusion returns the last block of the prefetch, which includes the first count attachments.
// Only the leader has applied it.
func (f *fleet) sealInclusion(count int) *block.Block {
	step := &block.PrefetchStep{ID: prefetchID, FirstAnnounced: uint64(len(f.attachments)), IsLast: true}
	for _, included := range f.attachments[:count] {
		step.Included = append(step.Included, included.Info)
	}
	return f.applyBody(&block.Body{Prefetch: step, Attachments: f.attachments[:count]}, f.leader)
}

func (f *fleet) awaitAll(timeout time.Duration, receivers ...*node) {
	f.Helper()
	deadline := time.Now().Add(timeout)
	for i, receiver := range receivers {
		for ; receiver.getCount() < len(f.attachments); time.Sleep(5 * time.Millisecond) {
			if time.Now().After(deadline) {
				f.Fatalf("receiver %d holds %d of %d attachments after %v", i, receiver.getCount(), len(f.attachments),
					timeout)
			}
		}
	}
}

func TestRelaysPassAttachmentsOnAndThenReleaseThem(t *testing.T) {
	runFleet(t, func(f *fleet) {
		var group []*node
		for range 4 {
			group = append(group, f.addNode(peer.Replica))
		}
		for stripe, relay := range group {
			relay.setParents(slices.Replace(slices.Clone(group), stripe, stripe+1, f.leader)...)
		}
		leaf := f.addNode(peer.Replica, group[:2]...)
		f.announce(40)
		f.awaitAll(3*time.Second, f.nodes...)
		if served := f.leader.Stats().ServedBytes; served > 41*attachmentSize {
			t.Errorf("the leader has served %d bytes, expected one copy of %d", served, 40*attachmentSize)
		}
		included := f.sealInclusion(8)
		complete, isHeld := leaf.Attach(included.Detach())
		if !isHeld || !bytes.Equal(complete.Bytes(), included.Bytes()) {
			t.Errorf("the leaf cannot restore the complete block; it holds the attachments: %t", isHeld)
		}
		for _, n := range f.nodes {
			n.AddBlock(included)
		}
		time.Sleep(12 * time.Second)
		for i, n := range f.nodes {
			if held := n.Stats().HeldBytes; held > 0 {
				t.Errorf("node %d holds %d bytes after the prefetch, expected 0", i, held)
			}
		}
	})
}

func TestNewTermReleasesAttachments(t *testing.T) {
	runFleet(t, func(f *fleet) {
		site := f.addNode(peer.Replica, f.leader)
		f.announce(4)
		f.awaitAll(3*time.Second, site)
		time.Sleep(time.Minute)
		if held := site.Stats().HeldBytes; held < 4*attachmentSize {
			t.Errorf("the site holds %d bytes of an open prefetch, expected %d", held, 4*attachmentSize)
		}
		f.update(func() { f.chain.Term++ })
		if time.Sleep(12 * time.Second); site.Stats().HeldBytes > 0 {
			t.Errorf("the site holds %d bytes of an earlier term, expected 0", site.Stats().HeldBytes)
		}
	})
}

func TestDistantSourceStartsAtTheRateOfTheLink(t *testing.T) {
	runFleet(t, func(f *fleet) {
		site := f.addNode(peer.Replica, f.leader)
		f.announce(1) // This opens the session.
		f.awaitAll(3*time.Second, site)
		time.Sleep(2 * time.Second)
		f.announce(120)
		f.awaitAll(1700*time.Millisecond, site) // A source that searches for the rate needs over 2 s.
	})
}

func TestFailedSourceIsReplaced(t *testing.T) {
	for name, fail := range map[string]func(source *node){
		"it is cut off":                 func(source *node) { source.endpoint.SetIsolated(true) },
		"it never gets the attachments": func(source *node) { source.setParents() },
		"it sends damaged data": func(source *node) {
			source.endpoint.HandleCalls(transport.ChannelGossip,
				func(context.Context, transport.Identity, []byte) ([]byte, error) {
					return make([]byte, attachmentSize), nil
				})
		},
	} {
		t.Run(name, func(t *testing.T) {
			runFleet(t, func(f *fleet) {
				source := f.addNode(peer.Replica, f.leader)
				site := f.addNode(peer.Replica, source)
				site.update(func() { site.environment.Fallback = f.leader.getAddress() })
				fail(source)
				f.announce(4)
				f.awaitAll(4*time.Second, site)
				included := f.sealInclusion(4)
				if complete, _ := site.Attach(included.Detach()); !bytes.Equal(complete.Bytes(), included.Bytes()) {
					t.Error("the site has restored a block with other attachments")
				}
			})
		})
	}
}

func TestStaleSiteFetchesOnlyWhatItsNextBlockNeeds(t *testing.T) {
	runFleet(t, func(f *fleet) {
		site := f.addNode(peer.Replica, f.leader)
		site.update(func() { site.environment.Staleness = 2 * time.Second })
		f.announce(4)
		if time.Sleep(2 * time.Second); site.Stats().ReceivedBytes > 0 {
			t.Errorf("a stale site has fetched %d bytes, expected 0", site.Stats().ReceivedBytes)
		}
		included := f.sealInclusion(4)
		if _, isHeld := site.AwaitAttachments(included.Detach(), true); !isHeld {
			t.Error("the next block was left to catch-up, although the parent retains its attachments")
		}
	})
}

func TestLinkThatNarrowsIsSoonLeftToTheLog(t *testing.T) {
	runFleet(t, func(f *fleet) {
		site := f.addNode(peer.Replica, f.leader)
		f.announce(150)
		for site.getCount() == 0 {
			time.Sleep(time.Millisecond)
		}
		f.network.SetLink(site.getAddress(), transporttest.Link{BitsPerSecond: 6.8e6, Buffer: 200 * time.Millisecond})
		f.update(func() { f.isLogStopped = true }) // Its packets would be dropped among the attachments'.
		time.Sleep(600 * time.Millisecond)
		sentBefore := f.leader.endpoint.Stats().BulkBytesSent
		time.Sleep(2 * time.Second)
		if sent := f.leader.endpoint.Stats().BulkBytesSent - sentBefore; sent > attachmentSize {
			t.Errorf("the source has sent %d more bytes from 600ms on, expected at most %d", sent, attachmentSize)
		}
		f.network.SetLink(site.getAddress(), transporttest.Link{})
		f.update(func() { f.isLogStopped = false })
		f.awaitAll(5*time.Second, site)
	})
}

func TestBlockWithoutASourceIsLeftToCatchUp(t *testing.T) {
	runFleet(t, func(f *fleet) {
		site := f.addNode(peer.Replica, f.leader)
		f.leader.endpoint.SetIsolated(true)
		f.announce(2)
		start := time.Now()
		_, isHeld := site.AwaitAttachments(f.sealInclusion(2).Detach(), true)
		if isHeld || time.Since(start) > 3*time.Second || site.Stats().SkippedBlocks != 1 {
			t.Errorf("the wait has ended after %v with %+v, expected a skipped block within 3s", time.Since(start),
				site.Stats())
		}
	})
}

func TestSiteThatMissedAnAnnouncementConfirmsNothingBeyondIt(t *testing.T) {
	runFleet(t, func(f *fleet) {
		site := f.addNode(peer.Replica, f.leader)
		f.announce(2, f.leader)
		f.announce(3)
		if time.Sleep(3 * time.Second); site.getCount() != 0 {
			t.Errorf("the site confirms %d attachments, expected 0", site.getCount())
		}
		f.applyBody(&block.Body{Prefetch: &block.PrefetchStep{ID: prefetchID, FirstAnnounced: 5, FirstIncluded: 2}})
		f.awaitAll(time.Second, site)
	})
}

func TestLeaderLearnsWhatAVoterHolds(t *testing.T) {
	runFleet(t, func(f *fleet) {
		voter := f.addNode(peer.Voter, f.leader)
		f.announce(2)
		step := f.sealInclusion(2).GetPrefetchStep()
		wasHeld := f.leader.IsHeldBy("node1", step)
		f.awaitAll(3*time.Second, voter)
		if time.Sleep(time.Second); wasHeld || !f.leader.IsHeldBy("node1", step) {
			t.Errorf("IsHeldBy = %t before the transfer and %t after it, expected false and true", wasHeld,
				f.leader.IsHeldBy("node1", step))
		}
	})
}

func TestBlockWithReleasedAttachmentsIsSoonLeftToCatchUp(t *testing.T) {
	runFleet(t, func(f *fleet) {
		site := f.addNode(peer.Replica, f.leader)
		site.update(func() { site.environment.Staleness = 3 * time.Second })
		f.announce(175)
		f.announce(175)
		included := f.sealInclusion(2) // The leader retains only the last 32 MiB.
		start := time.Now()
		if _, isHeld := site.AwaitAttachments(included.Detach(), true); isHeld || time.Since(start) > time.Second {
			t.Errorf("the wait has ended after %v with isHeld=%t, expected a skipped block within 1s",
				time.Since(start), isHeld)
		}
	})
}

func TestLaterAttachmentsDoNotProlongTheWaitOfABlock(t *testing.T) {
	core, step := prefetch.NewCore(linkBytesPerSecond), &block.PrefetchStep{ID: prefetchID}
	for i := range 10 {
		step.Announced = append(step.Announced, block.DescribeAttachment([]byte{byte(i)}))
	}
	core.AddBlock(0, blocktest.NewChain().SealBody(&block.Body{Prefetch: step}))
	source := netip.MustParseAddrPort("127.0.0.1:1")
	requests, _ := core.Advance(0, prefetch.Environment{Fallback: source, IsStalenessKnown: true})
	awaited := &block.PrefetchStep{ID: prefetchID, Included: step.Announced[:2]}
	// The first attachment never arrives, and the second one after a second.
	for i, isExpected := range []bool{true, true, true, true, false} {
		now := time.Duration(i) * time.Second
		if i > 0 {
			core.HandleResponse(now, requests[i].ID, []byte{byte(i)})
		}
		if isAwaited := core.AwaitIncluded(now, 0, awaited); isAwaited != isExpected {
			t.Errorf("AwaitIncluded = %t after %v, expected %t", isAwaited, now, isExpected)
		}
	}
}
