package transport_test

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/hulvane/epilog/internal/transport"
)

// runConcurrently calls operation b.N times from workerCount goroutines.
func runConcurrently(b *testing.B, workerCount int, operation func() error) {
	var startedCount atomic.Int64
	var workers sync.WaitGroup
	b.ReportAllocs()
	b.ResetTimer()
	for range workerCount {
		workers.Go(func() {
			for startedCount.Add(1) <= int64(b.N) {
				if err := operation(); err != nil {
					b.Error(err)
					return
				}
			}
		})
	}
	workers.Wait()
	b.ReportMetric(float64(b.N)/b.Elapsed().Seconds(), "ops/s")
}

func BenchmarkCall(b *testing.B) {
	for _, test := range []struct{ size, workerCount int }{{200, 1}, {200, 256}, {1 << 20, 4}, {transport.MaxForwardSize, 1}} {
		b.Run(fmt.Sprintf("size=%d/workers=%d", test.size, test.workerCount), func(b *testing.B) {
			p, request := newLoopbackPair(b), generatePayload(test.size)
			b.SetBytes(2 * int64(test.size))
			runConcurrently(b, test.workerCount, func() error {
				_, err := p.callServer(context.Background(), request)
				return err
			})
		})
	}
}

func BenchmarkCallBulk(b *testing.B) {
	p, chunk := newLoopbackPair(b), generatePayload(2<<20)
	p.server.HandleCalls(transport.ChannelCatchup, respondWith(chunk))
	b.SetBytes(int64(len(chunk)))
	runConcurrently(b, 4, func() error {
		_, err := p.client.CallBulk(b.Context(), p.server.LocalAddress(), transport.ChannelCatchup, nil)
		return err
	})
}

func BenchmarkSendMessage(b *testing.B) {
	for _, test := range []struct{ size, windowCount int }{{200, 1024}, {64 << 10, 64}, {16 << 20, 4}} {
		b.Run(fmt.Sprintf("size=%d", test.size), func(b *testing.B) {
			p, payload, window := newLoopbackPair(b), generatePayload(test.size), make(chan struct{}, test.windowCount)
			p.server.HandleMessages(transport.ChannelRaft, func(transport.Identity, []byte) { <-window })
			b.SetBytes(int64(test.size))
			runConcurrently(b, 1, func() error {
				window <- struct{}{}
				return p.client.SendMessage(p.server.LocalAddress(), transport.ChannelRaft, payload)
			})
			for range test.windowCount {
				window <- struct{}{}
			}
			stats := p.client.Stats()
			b.ReportMetric(float64(stats.Retransmissions)/float64(stats.PacketsSent), "retransmitted")
		})
	}
}

// BenchmarkSendDatagrams reports the time of one call with count payloads.
func BenchmarkSendDatagrams(b *testing.B) {
	for _, count := range []int{1, 4, 32} {
		b.Run(fmt.Sprintf("count=%d", count), func(b *testing.B) {
			p := newLoopbackPair(b)
			p.checkEcho(b, 1)
			to, payloads := p.server.LocalAddress(), slices.Repeat([][]byte{generatePayload(transport.MaxDatagramPayload)}, count)
			b.SetBytes(int64(count * transport.MaxDatagramPayload))
			runConcurrently(b, 1, func() error {
				p.client.SendDatagrams(to, transport.ChannelGossip, payloads...)
				return nil
			})
		})
	}
}
