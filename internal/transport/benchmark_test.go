package transport_test

import (
	"context"
	"fmt"
	"net/netip"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/hulvane/epilog/internal/model/peer"
	"github.com/hulvane/epilog/internal/transport"
	"github.com/hulvane/epilog/internal/transport/transporttest"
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
	for _, test := range []struct{ size, workerCount int }{
		{200, 1}, {200, 256}, {1 << 20, 4}, {transport.MaxForwardSize, 1},
	} {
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
			to, payloads := p.server.LocalAddress(),
				slices.Repeat([][]byte{generatePayload(transport.MaxDatagramPayload)}, count)
			b.SetBytes(int64(count * transport.MaxDatagramPayload))
			runConcurrently(b, 1, func() error {
				p.client.SendDatagrams(to, transport.ChannelGossip, payloads...)
				return nil
			})
		})
	}
}

// BenchmarkIdleLink reports the heap memory of one end of an idle link.
func BenchmarkIdleLink(b *testing.B) {
	const sideCount = 30
	measureHeap := func() float64 {
		time.Sleep(time.Second)
		var stats runtime.MemStats
		runtime.GC()
		runtime.GC()
		runtime.ReadMemStats(&stats)
		return float64(stats.HeapAlloc) / (2 * sideCount * sideCount)
	}
	for b.Loop() {
		network := transporttest.NewNetwork(b)
		var endpoints [2 * sideCount]*transport.Endpoint
		for i := range endpoints {
			endpoints[i] = network.Listen(fmt.Sprint("site-", i), peer.Replica)
			endpoints[i].HandleCalls(echoChannel, echoRequest)
		}
		baseline := measureHeap()
		for _, unit := range []string{"B/datagram-link", "B/call-link"} {
			for i := range sideCount * sideCount {
				p := &pair{network, endpoints[i/sideCount], endpoints[sideCount+i%sideCount]}
				p.client.SendDatagrams(p.server.LocalAddress(), transport.ChannelGossip, nil)
				if unit == "B/call-link" {
					p.checkEcho(b, 1)
				}
			}
			b.ReportMetric(measureHeap()-baseline, unit)
		}
	}
}

// BenchmarkRelayLoad imitates a replica at full write load: every 5 ms it sends
// 5 shards to each of 4 children. The result includes the children's CPU time.
func BenchmarkRelayLoad(b *testing.B) {
	measureCPU := func() float64 {
		var usage syscall.Rusage
		if err := syscall.Getrusage(syscall.RUSAGE_SELF, &usage); err != nil {
			b.Fatal(err)
		}
		return float64(usage.Utime.Nano() + usage.Stime.Nano())
	}
	p, shards := newLoopbackPair(b), slices.Repeat([][]byte{generatePayload(transport.MaxDatagramPayload)}, 5)
	var children [4]netip.AddrPort
	for i := range children {
		children[i] = listenOnLoopback(p.Network, fmt.Sprint("child-", i)).LocalAddress()
	}
	start := measureCPU()
	for b.Loop() {
		for _, child := range children {
			p.client.SendDatagrams(child, transport.ChannelGossip, shards...)
		}
		time.Sleep(5 * time.Millisecond)
	}
	b.ReportMetric((measureCPU()-start)/float64(b.Elapsed()), "cores")
	b.ReportMetric(float64(p.client.Stats().PacketsSent)/b.Elapsed().Seconds(), "packets/s")
}
