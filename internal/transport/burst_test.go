package transport_test

import (
	"context"
	"fmt"
	"math"
	"net/netip"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/hulvane/epilog/internal/base/syncutil/virtualtime"
	"github.com/hulvane/epilog/internal/model/peer"
	"github.com/hulvane/epilog/internal/transport"
	"github.com/hulvane/epilog/internal/transport/transporttest"
)

// burstCounter counts full packets, and the distinct times at which each sender sent some.
type burstCounter struct {
	lastSentAt              map[netip.AddrPort]time.Time
	packetCount, burstCount atomic.Int64
}

func (c *burstCounter) countPacket(from, _ netip.AddrPort, packet []byte) (isDropped bool) {
	if now := time.Now(); len(packet) > transport.BaseDatagramPayload {
		c.packetCount.Add(1)
		if !now.Equal(c.lastSentAt[from]) {
			c.lastSentAt[from] = now
			c.burstCount.Add(1)
		}
	}
	return false
}

func TestBulkBatchesPacketsDespiteSchedulingDelay(t *testing.T) {
	const sourceCount, callsPerSource, linkBitsPerSecond, duration = 8, 2, 200e6, 3 * time.Second
	virtualtime.RunTest(t, func(t *testing.T) {
		network, counter := transporttest.NewNetwork(t), &burstCounter{lastSentAt: map[netip.AddrPort]time.Time{}}
		network.SetConditions(transporttest.Conditions{
			Loss: 0.05, Delay: 10 * time.Millisecond, Drop: counter.countPacket,
		})
		link := transporttest.Link{
			BitsPerSecond: linkBitsPerSecond, Buffer: 200 * time.Millisecond, MaxStall: 30 * time.Millisecond,
		}
		receiver := network.Listen("receiver", peer.Replica)
		network.SetLink(receiver.LocalAddress(), link)
		ctx, cancel := context.WithTimeout(t.Context(), duration)
		defer cancel()
		var receivedSize atomic.Int64
		var workers sync.WaitGroup
		for index := range sourceCount {
			source := network.Listen(fmt.Sprint("source-", index), peer.Replica)
			network.SetLink(source.LocalAddress(), link)
			source.HandleCalls(transport.ChannelCatchup, respondWith(generatePayload(512<<10)))
			for range callsPerSource {
				workers.Go(func() {
					for ctx.Err() == nil {
						response, _ := receiver.CallBulk(ctx, source.LocalAddress(), transport.ChannelCatchup, nil)
						receivedSize.Add(int64(len(response)))
					}
				})
			}
		}
		workers.Wait()
		utilization := 8 * float64(receivedSize.Load()) / duration.Seconds() / linkBitsPerSecond
		packetsPerBurst := float64(counter.packetCount.Load()) / float64(counter.burstCount.Load())
		t.Logf("link utilization %.2f, %.1f packets per burst", utilization, packetsPerBurst)
		// Waking every millisecond gives 2.9 packets per burst.
		if utilization < 0.6 || packetsPerBurst < 3.5 {
			t.Error("expected a utilization of at least 0.6 and at least 3.5 packets per burst")
		}
	})
}

func TestBulkRateLimitCoversAllPeers(t *testing.T) {
	const limit, duration = 2e6, 5 * time.Second
	runPair(t, transporttest.Conditions{Loss: 0.05}, func(t *testing.T, p *pair) {
		p.server.HandleCalls(transport.ChannelCatchup, respondWith(generatePayload(512<<10)))
		p.server.SetBulkRateLimit(limit)
		ctx, cancel := context.WithTimeout(t.Context(), duration)
		defer cancel()
		var workers sync.WaitGroup
		for _, receiver := range []*transport.Endpoint{p.client, p.client, p.Listen("other", peer.Replica)} {
			workers.Go(func() {
				for ctx.Err() == nil {
					_, _ = receiver.CallBulk(ctx, p.server.LocalAddress(), transport.ChannelCatchup, nil)
				}
			})
		}
		workers.Wait()
		rate := float64(p.server.Stats().BulkBytesSent) / duration.Seconds()
		if rate < 0.85*limit || rate > 1.02*limit {
			t.Errorf("sent %.0f bytes/s, expected about %.0f", rate, limit)
		}
	})
}

func TestPeerBulkRateLimitHoldsUntilItIsRemoved(t *testing.T) {
	const limit, size = 50e3, 200_000
	runPair(t, transporttest.Conditions{}, func(t *testing.T, p *pair) {
		for _, test := range []struct{ limit, minRate, maxRate float64 }{
			{limit, 0.85 * limit, 1.02 * limit}, {0, 2 * limit, math.Inf(1)},
		} {
			p.server.HandleCalls(transport.ChannelCatchup,
				func(_ context.Context, from transport.Identity, _ []byte) ([]byte, error) {
					p.server.SetPeerBulkRateLimit(from.Address, test.limit)
					return generatePayload(size), nil
				})
			start := time.Now()
			_, err := p.client.CallBulk(t.Context(), p.server.LocalAddress(), transport.ChannelCatchup, nil)
			if rate := size / time.Since(start).Seconds(); err != nil || rate < test.minRate || rate > test.maxRate {
				t.Errorf("received %.0f bytes/s with error %v, expected %+v", rate, err, test)
			}
		}
	})
}

// The round trips that a past queue inflated must not delay the next probe.
func TestBulkRecoversSoonAfterCongestion(t *testing.T) {
	const sourceCount, linkBitsPerSecond = 8, 100e6
	virtualtime.RunTest(t, func(t *testing.T) {
		network := transporttest.NewNetwork(t)
		network.SetConditions(transporttest.Conditions{Loss: 0.05, Delay: 10 * time.Millisecond})
		receiver := network.Listen("receiver", peer.Replica)
		ctx, cancel := context.WithCancel(t.Context())
		var workers sync.WaitGroup
		defer workers.Wait()
		defer cancel()
		for index := range sourceCount {
			source := network.Listen(fmt.Sprint("source-", index), peer.Replica)
			source.HandleCalls(transport.ChannelCatchup, respondWith(generatePayload(2<<20)))
			workers.Go(func() {
				for ctx.Err() == nil {
					_, _ = receiver.CallBulk(ctx, source.LocalAddress(), transport.ChannelCatchup, nil)
				}
			})
		}
		measureRate := func(bitsPerSecond float64, duration time.Duration) float64 {
			network.SetLink(receiver.LocalAddress(),
				transporttest.Link{BitsPerSecond: bitsPerSecond, Buffer: 500 * time.Millisecond})
			before := receiver.Stats().BytesReceived
			time.Sleep(duration)
			return 8 * float64(receiver.Stats().BytesReceived-before) / duration.Seconds()
		}
		measureRate(linkBitsPerSecond, time.Second)
		measureRate(3e6, 2*time.Second)
		measureRate(linkBitsPerSecond, 3*time.Second)
		if rate := measureRate(linkBitsPerSecond, time.Second); rate < linkBitsPerSecond/3 {
			t.Errorf("%.0f bit/s in the fourth second after the congestion, expected a third of the link", rate)
		}
	})
}
