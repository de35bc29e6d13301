// Command bulk measures a download beside a live datagram stream, over CallBulk or TCP. Every
// source serves both, and the first one also sends the live stream. run.sh starts both ends in
// network namespaces.
package main

import (
	"context"
	"encoding/binary"
	"flag"
	"fmt"
	"net"
	"net/netip"
	"os"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/hulvane/epilog/internal/model/peer"
	"github.com/hulvane/epilog/internal/transport"
	"github.com/hulvane/epilog/internal/transport/auth"
)

const chunkSize = 2 << 20

var (
	mode      = flag.String("mode", "", "authority, source, udp or tcp")
	directory = flag.String("directory", "", "directory of the certificate authority")
	local     = flag.String("local", "", "address to bind")
	remote    = flag.String("remote", "", "addresses of the sources, separated by commas")
	flowCount = flag.Int("flows", 1, "concurrent calls or connections for each source")
	warmUp    = flag.Duration("warm-up", 5*time.Second, "time before the measurement")
	duration  = flag.Duration("duration", 15*time.Second, "time of the measurement")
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
	must(0, endpoint.Close())
}

// readCPUTime returns the seconds that this process and the whole host have been busy.
func readCPUTime() (process, host float64) {
	var usage syscall.Rusage
	must(0, syscall.Getrusage(syscall.RUSAGE_SELF, &usage))
	var ticks [8]float64
	must(fmt.Sscanf(string(must(os.ReadFile("/proc/stat"))), "cpu %f %f %f %f %f %f %f %f",
		&ticks[0], &ticks[1], &ticks[2], &ticks[3], &ticks[4], &ticks[5], &ticks[6], &ticks[7]))
	return float64(usage.Utime.Nano()+usage.Stime.Nano()) / 1e9,
		(ticks[0] + ticks[1] + ticks[2] + ticks[5] + ticks[6] + ticks[7]) / 100
}

// describeCPUTime returns a function that reports the CPU time per byte since this call.
func describeCPUTime() func(size float64) string {
	processBefore, hostBefore := readCPUTime()
	return func(size float64) string {
		process, host := readCPUTime()
		return fmt.Sprintf("process %.1f ns/B, host %.1f ns/B", (process-processBefore)*1e9/size,
			(host-hostBefore)*1e9/size)
	}
}

func serveChunks(endpoint *transport.Endpoint) {
	chunk, describeCost := make([]byte, chunkSize), describeCPUTime()
	var servedSize atomic.Int64
	endpoint.HandleCalls(transport.ChannelCatchup, func(_ context.Context, _ transport.Identity, _ []byte) ([]byte, error) {
		servedSize.Add(chunkSize)
		return chunk, nil
	})
	endpoint.HandleCalls(transport.ChannelGossip, func(ctx context.Context, from transport.Identity, _ []byte) ([]byte, error) {
		for payload := make([]byte, 1200); ctx.Err() == nil; time.Sleep(10 * time.Millisecond) {
			binary.LittleEndian.PutUint64(payload, uint64(time.Now().UnixNano()))
			endpoint.SendDatagrams(from.Address, transport.ChannelGossip, payload)
		}
		return nil, nil
	})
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
	time.Sleep(*warmUp + *duration + 2*time.Second)
	if servedSize.Load() > 0 {
		fmt.Println("source:", describeCost(float64(endpoint.Stats().BytesSent)))
	}
}

func downloadChunks(endpoint *transport.Endpoint, source netip.AddrPort, receivedSize *atomic.Int64) {
	for *mode == "udp" {
		chunk, err := endpoint.CallBulk(context.Background(), source, transport.ChannelCatchup, nil)
		if err != nil {
			return
		}
		receivedSize.Add(int64(len(chunk)))
	}
	conn, buffer := must(net.Dial("tcp", source.String())), make([]byte, chunkSize)
	for size, err := 0, error(nil); err == nil; size, err = conn.Read(buffer) {
		receivedSize.Add(int64(size))
	}
}

func measureDownload(endpoint *transport.Endpoint) {
	var receivedSize atomic.Int64
	var mutex sync.Mutex
	var delays []float64
	endpoint.HandleDatagrams(transport.ChannelGossip, func(_ transport.Identity, payload []byte) {
		mutex.Lock()
		defer mutex.Unlock()
		delays = append(delays, float64(time.Now().UnixNano()-int64(binary.LittleEndian.Uint64(payload)))/1e6)
	})
	for index, name := range strings.Split(*remote, ",") {
		source := must(net.ResolveUDPAddr("udp4", name)).AddrPort()
		if index == 0 {
			go func() { _, _ = endpoint.Call(context.Background(), source, transport.ChannelGossip, nil) }()
		}
		for range *flowCount {
			go downloadChunks(endpoint, source, &receivedSize)
		}
	}
	fmt.Print("MB by second of the warm-up:")
	for range *warmUp / time.Second {
		before := endpoint.Stats().BytesReceived
		time.Sleep(time.Second)
		fmt.Printf(" %.1f", float64(endpoint.Stats().BytesReceived-before)/1e6)
	}
	receivedSize.Store(0)
	describeCost := describeCPUTime()
	time.Sleep(*duration)
	mutex.Lock()
	defer mutex.Unlock()
	slices.Sort(delays)
	size := float64(receivedSize.Load())
	fmt.Printf("; then %.1f MB/s, live delay p50 +%.1f ms, p99 +%.1f ms; %s\n", size/duration.Seconds()/1e6,
		delays[len(delays)/2]-delays[0], delays[len(delays)*99/100]-delays[0], describeCost(size))
}
