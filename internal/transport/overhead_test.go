package transport_test

import (
	"context"
	"fmt"
	"sync"
	"testing"
	"time"

	"github.com/hulvane/epilog/internal/base/syncutil/virtualtime"
	"github.com/hulvane/epilog/internal/model/peer"
	"github.com/hulvane/epilog/internal/transport"
	"github.com/hulvane/epilog/internal/transport/transporttest"
)

func TestCatchUpCallsHaveLittleParity(t *testing.T) {
	const callCount = 500
	runPair(t, transporttest.Conditions{Loss: 0.05}, func(t *testing.T, p *pair) {
		measurePacketsPerCall := func(channel transport.Channel) float64 {
			p.server.HandleCalls(channel, echoRequest)
			before := p.client.Stats().PacketsSent + p.server.Stats().PacketsSent
			for range callCount {
				if _, err := p.client.Call(t.Context(), p.server.LocalAddress(), channel, []byte("poll")); err != nil {
					t.Fatal(err)
				}
			}
			return float64(p.client.Stats().PacketsSent+p.server.Stats().PacketsSent-before) / callCount
		}
		other := measurePacketsPerCall(transport.ChannelGossip)
		catchUp := measurePacketsPerCall(transport.ChannelCatchup)
		if catchUp > 7 || other < 9 {
			t.Errorf("%.1f packets for each call of catch-up and %.1f for others, expected at most 7 and at least 9",
				catchUp, other)
		}
	})
}

func TestSlowSourcesShareTheAcknowledgements(t *testing.T) {
	const sourceCount, bytesPerSecond, duration = 8, 500e3, 4 * time.Second
	virtualtime.RunTest(t, func(t *testing.T) {
		network := transporttest.NewNetwork(t)
		network.SetConditions(transporttest.Conditions{Loss: 0.05, Delay: 10 * time.Millisecond})
		receiver := network.Listen("receiver", peer.Replica)
		ctx, cancel := context.WithTimeout(t.Context(), duration)
		defer cancel()
		var workers sync.WaitGroup
		for index := range sourceCount {
			source := network.Listen(fmt.Sprint("source-", index), peer.Replica)
			source.HandleCalls(transport.ChannelCatchup, respondWith(generatePayload(4<<20)))
			source.SetBulkRateLimit(bytesPerSecond)
			workers.Go(func() { _, _ = receiver.CallBulk(ctx, source.LocalAddress(), transport.ChannelCatchup, nil) })
		}
		workers.Wait()
		stats := receiver.Stats()
		ackRate := float64(stats.PacketsSent) / duration.Seconds()
		utilization := float64(stats.BytesReceived) / (sourceCount * bytesPerSecond * duration.Seconds())
		t.Logf("%.0f packets/s sent, utilization %.2f", ackRate, utilization)
		if ackRate > 190 || utilization < 0.8 {
			t.Error("expected at most 190 packets/s from the receiver, and 0.8 of the sources' rate")
		}
	})
}
