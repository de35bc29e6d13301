// Command burst sends UDP at a fixed rate in bursts of a given packet count, or
// receives it. It shows what a host's network stack costs without Epilog.
package main

import (
	"flag"
	"fmt"
	"log"
	"net/netip"
	"sync/atomic"
	"time"

	"github.com/hulvane/epilog/internal/transport/udp"
)

const packetSize = 1232

var (
	local       = flag.String("local", "", "address to bind")
	remote      = flag.String("remote", "", "address to send to; empty to receive")
	rate        = flag.Float64("rate", 20e6, "bytes per second")
	packetCount = flag.Int("packets", 16, "packets per burst")
	offload     = flag.Bool("offload", true, "use segmentation offload")
	duration    = flag.Duration("duration", 4*time.Second, "running time")
)

func main() {
	flag.Parse()
	socket, err := udp.Listen(*local)
	if err != nil {
		log.Fatal(err)
	}
	var receivedCount atomic.Int64
	go func() {
		for {
			packets, _ := socket.Receive()
			receivedCount.Add(int64(len(packets)))
		}
	}()
	if *remote != "" {
		go sendBursts(socket, netip.MustParseAddrPort(*remote))
	}
	time.Sleep(*duration)
	fmt.Printf("received %.1f MB/s\n", float64(receivedCount.Load())*packetSize/duration.Seconds()/1e6)
}

func sendBursts(socket udp.Socket, to netip.AddrPort) {
	batch := new(udp.Batch)
	for range *packetCount {
		batch.Commit(udp.Route{To: to, AllowOffload: *offload}, batch.NextBuffer()[:packetSize])
	}
	interval := time.Duration(float64(*packetCount*packetSize) / *rate * float64(time.Second))
	for next := time.Now(); ; next = next.Add(interval) {
		time.Sleep(time.Until(next))
		_ = socket.Send(batch)
	}
}
