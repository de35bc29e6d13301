package transport_test

import (
	"bytes"
	"fmt"
	"net/netip"
	"sync/atomic"
	"testing"
	"time"

	"github.com/hulvane/epilog/internal/model/peer"
	"github.com/hulvane/epilog/internal/transport"
	"github.com/hulvane/epilog/internal/transport/transporttest"
	"github.com/hulvane/epilog/internal/transport/udp"
)

// mtuFilter silently drops the packets above maxSize.
type mtuFilter struct{ maxSize, largeCount atomic.Int64 }

func (f *mtuFilter) dropPacket(_, _ netip.AddrPort, packet []byte) bool {
	if len(packet) > udp.BasePacketSize {
		f.largeCount.Add(1)
	}
	return int64(len(packet)) > f.maxSize.Load()
}

// streamDatagrams sends the largest datagram every 10 ms. It returns the fraction that
// arrived, and the packets sent for each.
func streamDatagrams(t *testing.T, from, to *transport.Endpoint, duration time.Duration) (delivered, packets float64) {
	const interval = 10 * time.Millisecond
	payload, count := generatePayload(transport.MaxDatagramPayload), float64(duration/interval)
	var receivedCount atomic.Int64
	to.HandleDatagrams(transport.ChannelGossip, func(_ transport.Identity, actual []byte) {
		if receivedCount.Add(1); !bytes.Equal(actual, payload) {
			t.Errorf("datagram has %d bytes or other content, expected %d bytes", len(actual), len(payload))
		}
	})
	sentBefore := from.Stats().PacketsSent
	for range int(count) {
		from.SendDatagrams(to.LocalAddress(), transport.ChannelGossip, payload)
		time.Sleep(interval)
	}
	time.Sleep(2 * roundTrip)
	return float64(receivedCount.Load()) / count, float64(from.Stats().PacketsSent-sentBefore) / count
}

func TestDatagramsFollowPathMTU(t *testing.T) {
	filter := &mtuFilter{}
	conditions := transporttest.Conditions{Jitter: 30 * time.Millisecond, Duplication: 0.1, Drop: filter.dropPacket}
	runPair(t, conditions, func(t *testing.T, p *pair) {
		for _, step := range []struct {
			name                         string
			maxSize                      int64
			duration                     time.Duration
			minDelivered, maxPacketCount float64
		}{
			{"small from the start", udp.BasePacketSize, 3 * time.Second, 1, 2.1},
			{"growing", udp.MaxPacketSize, 5 * time.Second, 1, 2.1},
			{"large", udp.MaxPacketSize, 10 * time.Second, 1, 1.02},
			{"shrinking by one byte", udp.MaxPacketSize - 1, 2 * time.Second, 0.15, 2.1},
			{"small", udp.MaxPacketSize - 1, 10 * time.Second, 1, 2.02},
		} {
			filter.maxSize.Store(step.maxSize)
			delivered, packetCount := streamDatagrams(t, p.client, p.server, step.duration)
			if delivered < step.minDelivered || delivered > 1 || packetCount > step.maxPacketCount {
				t.Errorf("%s: delivered %.3f with %.3f packets each, expected at least %v with at most %v", step.name,
					delivered, packetCount, step.minDelivered, step.maxPacketCount)
			}
		}
	})
}

func TestNothingIsLostAfterTheMTUShrankWhileIdle(t *testing.T) {
	filter := &mtuFilter{}
	filter.maxSize.Store(udp.MaxPacketSize)
	runPair(t, transporttest.Conditions{Drop: filter.dropPacket}, func(t *testing.T, p *pair) {
		if _, packetCount := streamDatagrams(t, p.client, p.server, 3*time.Second); packetCount > 1.5 {
			t.Fatalf("%.2f packets for each datagram, expected large ones", packetCount)
		}
		time.Sleep(time.Second)
		filter.maxSize.Store(udp.BasePacketSize)
		if delivered, _ := streamDatagrams(t, p.client, p.server, time.Second); delivered != 1 {
			t.Errorf("delivered %.2f of the datagrams, expected all", delivered)
		}
	})
}

// Packets that still fit must not confirm the larger ones that the path drops.
func TestMixedSizesFallBackFromEveryMTU(t *testing.T) {
	const (
		interval        = 10 * time.Millisecond
		maxLossDuration = 2 * time.Second
	)
	for _, delay := range []time.Duration{time.Millisecond, 150 * time.Millisecond} {
		for _, replyInterval := range []int{1, 45, 1000} {
			for _, maxSize := range []int64{udp.BasePacketSize, 1252, 1372, 1440, udp.MaxPacketSize - 1} {
				t.Run(fmt.Sprint(delay, "/", replyInterval, "/", maxSize), func(t *testing.T) {
					runPair(t, transporttest.Conditions{}, func(t *testing.T, p *pair) {
						filter := &mtuFilter{}
						filter.maxSize.Store(udp.MaxPacketSize)
						p.SetConditions(transporttest.Conditions{Delay: delay, Drop: filter.dropPacket})
						var receivedCount atomic.Int64
						p.server.HandleDatagrams(transport.ChannelGossip, func(_ transport.Identity, payload []byte) {
							receivedCount.Add(int64(payload[0]))
						})
						sendMixedSizes := func(duration time.Duration, weight byte) {
							for index := range int(duration / interval) {
								payload := make([]byte, transport.MaxDatagramPayload-index%10*25)
								payload[0] = weight
								p.client.SendDatagrams(p.server.LocalAddress(), transport.ChannelGossip, payload)
								if index%replyInterval == 0 {
									p.server.SendDatagrams(p.client.LocalAddress(), transport.ChannelGossip, nil)
								}
								time.Sleep(interval)
							}
						}
						sendMixedSizes(3*time.Second, 0)
						if count := filter.largeCount.Load(); count < 100 {
							t.Fatalf("%d large packets before the MTU fell, expected at least 100", count)
						}
						filter.maxSize.Store(maxSize)
						sendMixedSizes(maxLossDuration, 0)
						sendMixedSizes(200*interval, 1)
						time.Sleep(2 * delay)
						if count := receivedCount.Load(); count != 200 {
							t.Errorf("%d datagrams arrived after the fallback, expected 200", count)
						}
					})
				})
			}
		}
	}
}

func TestReverseTrafficReplacesProbes(t *testing.T) {
	const datagramCount = 3000
	runPair(t, transporttest.Conditions{Loss: 0.05}, func(t *testing.T, p *pair) {
		streamDatagrams(t, p.client, p.server, time.Second)
		p.server.HandleDatagrams(transport.ChannelGossip, nil)
		sentBefore := p.client.Stats().PacketsSent
		for index := range datagramCount {
			p.client.SendDatagrams(p.server.LocalAddress(), transport.ChannelGossip,
				make([]byte, transport.MaxDatagramPayload-index*37%100))
			p.server.SendDatagrams(p.client.LocalAddress(), transport.ChannelGossip, nil)
			time.Sleep(20 * time.Millisecond)
		}
		// Pings and pongs take about 24 packets. A probe for every timeout would add 100.
		if extraCount := p.client.Stats().PacketsSent - sentBefore - datagramCount; extraCount > 70 {
			t.Errorf("%d packets beside the datagrams, expected at most 70", extraCount)
		}
	})
}

func TestRandomLossKeepsLargePackets(t *testing.T) {
	runPair(t, transporttest.Conditions{Loss: 0.05}, func(t *testing.T, p *pair) {
		streamDatagrams(t, p.client, p.server, time.Second)
		// Two lost probes in a row split datagrams for a moment. Those events vary too much within one minute.
		if _, packetCount := streamDatagrams(t, p.client, p.server, 10*time.Minute); packetCount > 1.025 {
			t.Errorf("%.3f packets for each datagram, expected at most 1.025", packetCount)
		}
	})
}

func TestCallSurvivesShrinkingMTU(t *testing.T) {
	filter := &mtuFilter{}
	filter.maxSize.Store(udp.MaxPacketSize)
	runPair(t, transporttest.Conditions{Loss: 0.05, Drop: filter.dropPacket}, func(t *testing.T, p *pair) {
		for range 5 {
			p.checkEcho(t, 1<<20)
		}
		if count := filter.largeCount.Load(); count < 1000 {
			t.Errorf("%d large packets, expected at least 1000", count)
		}
		time.AfterFunc(50*time.Millisecond, func() { filter.maxSize.Store(udp.BasePacketSize) })
		if duration := p.checkEcho(t, 2<<20); duration > 6*time.Second {
			t.Errorf("call took %v, expected at most 6s", duration)
		}
	})
}

func TestSendBatchReachesEveryPeer(t *testing.T) {
	const peerCount, payloadCount = 5, 12
	network := transporttest.NewNetwork(t)
	sender := network.ListenWith(transport.Config{
		Address: "127.0.0.1:0", Credentials: network.Credentials("relay", peer.Replica),
	})
	// An invalid destination must not affect the others.
	datagrams, inboxes := []transport.Datagram{{}}, []chan datagram{}
	for index := range peerCount {
		receiver := listenOnLoopback(network, fmt.Sprint("site-", index))
		inboxes = append(inboxes, collectDatagrams(receiver))
		for range payloadCount {
			datagrams = append(datagrams, transport.Datagram{
				To: receiver.LocalAddress(), Payload: generatePayload(transport.MaxDatagramPayload - index),
			})
		}
	}
	// The rounds precede the handshakes, the confirmation of the MTU, and neither.
	for range 3 {
		sender.SendBatch(transport.ChannelGossip, datagrams)
		for index := range peerCount * payloadCount {
			select {
			case actual := <-inboxes[index/payloadCount]:
				size := transport.MaxDatagramPayload - index/payloadCount
				if !bytes.Equal(actual.payload, generatePayload(size)) {
					t.Fatalf("datagram %d has %d bytes or other content, expected %d", index, len(actual.payload), size)
				}
			case <-time.After(30 * time.Second):
				t.Fatalf("datagram %d did not arrive", index)
			}
		}
	}
}
