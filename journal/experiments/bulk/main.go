// Command bulk measures a download beside a live datagram stream, over CallBulk
// or TCP. run.sh starts both ends in network namespaces that share one clock.
package main

import (
	"context"
	"encoding/binary"
	"flag"
	"fmt"
	"net"
	"net/netip"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/hulvane/epilog/internal/model/peer"
	"github.com/hulvane/epilog/internal/transport"
	"github.com/hulvane/epilog/internal/transport/auth"
)

const (
	chunkSize = 2 << 20
	warmUp    = 5 * time.Second
	duration  = 15 * time.Second
)

var (
	mode      = flag.String("mode", "", "authority, source, udp or tcp")
	directory = flag.String("directory", "", "directory of the certificate authority")
	local     = flag.String("local", "", "address to bind")
	remote    = flag.String("remote", "", "address of the other end")
	flowCount = flag.Int("flows", 1, "concurrent calls or connections")
)

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

func main() {
	flag.Parse()
	if *mode == "authority" {
		must(0, must(auth.NewAuthority()).Save(*directory))
		return
	}
	credentials := must(must(auth.LoadAuthority(*directory)).Issue(*mode, peer.Replica))
	endpoint := must(transport.Listen(transport.Config{Address: *local, Credentials: credentials}))
	if *mode == "source" {
		serveChunks(endpoint)
	} else {
		measureDownload(endpoint)
	}
}

func serveChunks(endpoint *transport.Endpoint) {
	chunk := make([]byte, chunkSize)
	endpoint.HandleCalls(transport.ChannelCatchup, func(context.Context, transport.Identity, []byte) ([]byte, error) { return chunk, nil })
	listener := must(net.Listen("tcp", *local))
	go func() {
		for {
			conn := must(listener.Accept())
			go func() {
				for err := error(nil); err == nil; {
					_, err = conn.Write(chunk)
				}
			}()
		}
	}()
	payload, receiver := make([]byte, transport.MaxDatagramPayload), netip.MustParseAddrPort(*remote)
	for start := time.Now(); time.Since(start) < warmUp+duration+time.Second; time.Sleep(2 * time.Millisecond) {
		binary.LittleEndian.PutUint64(payload, uint64(time.Now().UnixNano()))
		endpoint.SendDatagrams(receiver, transport.ChannelGossip, payload)
	}
}

func downloadChunks(endpoint *transport.Endpoint, receivedSize *atomic.Int64) {
	for *mode == "udp" {
		chunk := must(endpoint.CallBulk(context.Background(), netip.MustParseAddrPort(*remote), transport.ChannelCatchup, nil))
		receivedSize.Add(int64(len(chunk)))
	}
	conn, buffer := must(net.Dial("tcp", *remote)), make([]byte, chunkSize)
	for {
		receivedSize.Add(int64(must(conn.Read(buffer))))
	}
}

func measureDownload(endpoint *transport.Endpoint) {
	var receivedSize atomic.Int64
	for range *flowCount {
		go downloadChunks(endpoint, &receivedSize)
	}
	time.Sleep(warmUp)
	receivedSize.Store(0)
	var mutex sync.Mutex
	var delays []float64
	endpoint.HandleDatagrams(transport.ChannelGossip, func(_ transport.Identity, payload []byte) {
		mutex.Lock()
		defer mutex.Unlock()
		delays = append(delays, float64(time.Now().UnixNano()-int64(binary.LittleEndian.Uint64(payload)))/1e6)
	})
	time.Sleep(duration)
	mutex.Lock()
	defer mutex.Unlock()
	slices.Sort(delays)
	var usage syscall.Rusage
	must(0, syscall.Getrusage(syscall.RUSAGE_SELF, &usage))
	fmt.Printf("%.2f MB/s, live delay p50 +%.1f ms, p99 +%.1f ms, receiver %.2f cores\n",
		float64(receivedSize.Load())/duration.Seconds()/1e6, delays[len(delays)/2]-delays[0], delays[len(delays)*99/100]-delays[0],
		float64(usage.Utime.Nano()+usage.Stime.Nano())/float64(warmUp+duration))
}
