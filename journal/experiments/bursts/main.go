//go:build linux

// Command bursts measures what the pattern of a fixed packet rate costs a whole host. Every
// host of a group runs it with the same start, and sends and receives 600 packets a second.
package main

import (
	"flag"
	"fmt"
	"log"
	"net"
	"sync/atomic"
	"time"

	"github.com/hulvane/epilog/internal/replication/capacity"
	"github.com/hulvane/epilog/internal/transport/udp"
)

const (
	packetRate, packetSize = 600, 1400
	patternDuration        = 7 * time.Second
)

// pattern sends burstSize packets to each of peerCount peers at a time.
type pattern struct {
	peerCount, burstSize int
	allowOffload         bool
}

var patterns = []pattern{
	{0, 0, false}, {48, 1, false}, {48, 3, false}, {48, 3, true}, {12, 1, false}, {4, 3, false}, {4, 3, true},
	{2, 6, false}, {2, 6, true}, {1, 12, false}, {1, 12, true}, {1, 24, true}, {48, 1, false}, {0, 0, false},
}

func main() {
	hostFormat := flag.String("host-format", "host%d:7000", "address of the host with a given index")
	first, count := flag.Int("first", 0, "index of the first host"), flag.Int("count", 49, "number of hosts")
	index, start := flag.Int("index", 0, "index of this host"), flag.Int64("start", 0, "Unix time of the start")
	flag.Parse()
	socket, err := udp.Listen("0.0.0.0:7000")
	if err != nil {
		log.Fatal(err)
	}
	var routes []udp.Route
	for offset := 1; offset < *count; offset++ {
		address, err := net.ResolveUDPAddr("udp4", fmt.Sprintf(*hostFormat, *first+(*index-*first+offset)%*count))
		if err != nil {
			log.Fatal(err)
		}
		routes = append(routes, udp.Route{To: udp.Unmap(address.AddrPort())})
	}
	var packetCount, batchCount atomic.Int64
	go func() {
		for packets, err := socket.Receive(); err == nil; packets, err = socket.Receive() {
			packetCount.Add(int64(len(packets)))
			batchCount.Add(1)
		}
	}()
	for i, p := range patterns {
		begin := time.Unix(*start, 0).Add(time.Duration(i) * patternDuration)
		time.Sleep(time.Until(begin))
		idle := capacity.ReadIdleTime()
		p.sendPackets(socket, routes, begin, float64(*index-*first)/float64(*count))
		fmt.Printf("%d %dx%d offload=%t %.1f %d %d\n", i, p.peerCount, p.burstSize, p.allowOffload,
			100-100*(capacity.ReadIdleTime()-idle).Seconds()/time.Since(begin).Seconds(),
			packetCount.Swap(0), batchCount.Swap(0))
	}
}

// sendPackets starts at the share phase of its interval, so that the hosts take turns.
func (p pattern) sendPackets(socket udp.Socket, routes []udp.Route, begin time.Time, phase float64) {
	interval, batch := time.Duration(p.peerCount*p.burstSize)*time.Second/packetRate, new(udp.Batch)
	for at := time.Duration(phase * float64(interval)); at < patternDuration && interval > 0; at += interval {
		time.Sleep(time.Until(begin.Add(at)))
		for i := range p.peerCount * p.burstSize {
			batch.Commit(udp.Route{To: routes[i/p.burstSize].To, AllowOffload: p.allowOffload},
				batch.NextBuffer()[:packetSize])
			if batch.IsFull() || i == p.peerCount*p.burstSize-1 {
				_ = socket.Send(batch) // The received count shows a failure.
				batch.Reset()
			}
		}
	}
	time.Sleep(time.Until(begin.Add(patternDuration)))
}
