package transport_test

import (
	"context"
	"sync"
	"testing"
	"time"

	"github.com/hulvane/epilog/internal/base/syncutil/virtualtime"
	"github.com/hulvane/epilog/internal/model/peer"
	"github.com/hulvane/epilog/internal/transport"
	"github.com/hulvane/epilog/internal/transport/transporttest"
)

// The other traffic is clocked by its arrivals, as TCP is, so its queue grows and never drains.
func TestBulkKeepsItsMinimumRateBesideAQueue(t *testing.T) {
	const linkBytesPerSecond, minBytesPerSecond, responseSize = 1e6, 400e3, 2e6
	const windowIncreaseInterval = 20 * time.Millisecond
	t.Parallel()
	virtualtime.RunTest(t, func(t *testing.T) {
		network := transporttest.NewNetwork(t)
		network.SetConditions(transporttest.Conditions{Delay: 10 * time.Millisecond})
		source, other := network.Listen("source", peer.Replica), network.Listen("other", peer.Replica)
		receiver := network.Listen("receiver", peer.Replica)
		network.SetLink(receiver.LocalAddress(),
			transporttest.Link{BitsPerSecond: 8 * linkBytesPerSecond, Buffer: time.Second})
		respond := func(_ context.Context, from transport.Identity, _ []byte) ([]byte, error) {
			source.SetPeerMinBulkRate(from.Address, minBytesPerSecond)
			return generatePayload(responseSize), nil
		}
		source.HandleCalls(transport.ChannelCatchup, respond)
		ctx, cancel := context.WithCancel(t.Context())
		var workers sync.WaitGroup
		defer workers.Wait()
		defer cancel()
		sendPacket := func(transport.Identity, []byte) {
			if ctx.Err() == nil {
				other.SendDatagrams(receiver.LocalAddress(), transport.ChannelGossip, make([]byte, 1000))
			}
		}
		receiver.HandleDatagrams(transport.ChannelGossip, sendPacket)
		workers.Go(func() {
			for ; ctx.Err() == nil; time.Sleep(windowIncreaseInterval) {
				sendPacket(transport.Identity{}, nil)
			}
		})
		time.Sleep(time.Second)
		start := time.Now()
		if _, err := receiver.CallBulk(ctx, source.LocalAddress(), transport.ChannelCatchup, nil); err != nil {
			t.Fatal(err)
		}
		if rate := responseSize / time.Since(start).Seconds(); rate < 0.85*minBytesPerSecond {
			t.Errorf("rate = %.0f bytes/s, expected about %.0f", rate, minBytesPerSecond)
		}
	})
}
