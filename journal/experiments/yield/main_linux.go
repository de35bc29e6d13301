// Command yield measures TCP flows and a bulk transfer that share a site's inbound link, whose
// queue holds 50 ms. Run it as root, or under "unshare -Urn".
package main

import (
	"context"
	"flag"
	"fmt"
	"net"
	"net/netip"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/hulvane/epilog/internal/harness/netem"
	"github.com/hulvane/epilog/internal/model/peer"
	"github.com/hulvane/epilog/internal/transport"
	"github.com/hulvane/epilog/internal/transport/auth"
)

const siteIndex, customerIndex, firstSourceIndex = 0, 1, 2

var (
	megabits      = flag.Int64("megabits", 50, "rate of the site's link")
	algorithm     = flag.String("algorithm", "cubic", "TCP's congestion control")
	flowCount     = flag.Int("flows", 1, "TCP flows")
	sourceCount   = flag.Int("sources", 1, "bulk sources")
	tcpRoundTrip  = flag.Duration("tcp-round-trip", 20*time.Millisecond, "")
	bulkRoundTrip = flag.Duration("bulk-round-trip", 20*time.Millisecond, "")
	loss          = flag.Float64("loss", 0, "loss on every path")
	isBulkFirst   = flag.Bool("bulk-first", false, "start the bulk transfer before TCP")
)

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

func startTCP(ctx context.Context, network *netem.Network, receivedSize *atomic.Int64) {
	var listener net.Listener
	address := netip.AddrPortFrom(netem.GetAddress(customerIndex), 80).String()
	must(0, network.Host(customerIndex).RunInside(func() (err error) {
		listener, err = net.Listen("tcp", address)
		return err
	}))
	for range *flowCount {
		receiver := must(network.Host(siteIndex).DialContext(ctx, "tcp", address))
		sender := must(listener.Accept()).(*net.TCPConn)
		must(0, must(sender.SyscallConn()).Control(func(descriptor uintptr) {
			must(0, syscall.SetsockoptString(int(descriptor), syscall.IPPROTO_TCP, syscall.TCP_CONGESTION, *algorithm))
		}))
		context.AfterFunc(ctx, func() { receiver.Close() })
		go func() {
			for buffer, err := make([]byte, 64<<10), error(nil); err == nil; {
				_, err = sender.Write(buffer)
			}
		}()
		go func() {
			buffer := make([]byte, 64<<10)
			for size, err := 0, error(nil); err == nil; size, err = receiver.Read(buffer) {
				receivedSize.Add(int64(size))
			}
		}()
	}
}

func startBulk(network *netem.Network, receivedSize *atomic.Int64) {
	authority, chunk := must(auth.NewAuthority()), make([]byte, 512<<10)
	listen := func(index int) (endpoint *transport.Endpoint) {
		must(0, network.Host(index).RunInside(func() (err error) {
			endpoint, err = transport.Listen(transport.Config{
				Address:     netip.AddrPortFrom(netem.GetAddress(index), 7000).String(),
				Credentials: must(authority.Issue(fmt.Sprint("site-", index), peer.Replica)),
			})
			return err
		}))
		return endpoint
	}
	site := listen(siteIndex)
	for index := range *sourceCount {
		source := listen(firstSourceIndex + index)
		source.HandleCalls(transport.ChannelCatchup, func(context.Context, transport.Identity, []byte) ([]byte, error) {
			return chunk, nil
		})
		for range max(8 / *sourceCount, 1) {
			go func() {
				for {
					response, _ := site.CallBulk(context.Background(), source.LocalAddress(), transport.ChannelCatchup, nil)
					receivedSize.Add(int64(len(response)))
				}
			}()
		}
	}
}

func main() {
	flag.Parse()
	network := must(netem.New(firstSourceIndex+*sourceCount, 1))
	network.Host(siteIndex).SetLinkRate(*megabits * 1e6)
	network.UpdatePaths(func(from, to int, path *netem.Path) {
		path.Delay, path.Loss = *bulkRoundTrip/2, *loss
		if from == customerIndex || to == customerIndex {
			path.Delay = *tcpRoundTrip / 2
		}
	})
	var tcpSize, bulkSize atomic.Int64
	measure := func(name string, warmUp, duration time.Duration) {
		time.Sleep(warmUp)
		tcpSize.Store(0)
		bulkSize.Store(0)
		time.Sleep(duration)
		linkSize := float64(*megabits) * 1e6 / 8 * duration.Seconds()
		fmt.Printf("%s: TCP %.0f%%, bulk %.0f%%; ", name, 100*float64(tcpSize.Load())/linkSize,
			100*float64(bulkSize.Load())/linkSize)
	}
	ctx, stopTCP := context.WithCancel(context.Background())
	if *isBulkFirst {
		startBulk(network, &bulkSize)
		measure("alone", 3*time.Second, 4*time.Second)
		startTCP(ctx, network, &tcpSize)
	} else {
		startTCP(ctx, network, &tcpSize)
		measure("alone", 3*time.Second, 4*time.Second)
		startBulk(network, &bulkSize)
	}
	measure("together", 3*time.Second, 30*time.Second)
	stopTCP()
	measure("2-7 s after TCP", 2*time.Second, 5*time.Second)
	fmt.Println()
}
