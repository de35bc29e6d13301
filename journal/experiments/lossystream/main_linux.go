// Command lossystream measures how late a TCP stream with BBR delivers a log over an emulated path with 5%
// loss and a round trip of 20 ms, for several socket settings side by side. It needs root.
package main

import (
	"context"
	"flag"
	"fmt"
	"io"
	"log"
	"net"
	"slices"
	"sync"
	"time"

	"golang.org/x/sys/unix"

	"github.com/hulvane/epilog/internal/base/congestion"
	"github.com/hulvane/epilog/internal/harness/netem"
)

var (
	rate     = flag.Int("rate", 400_000, "bytes a second, in 100 writes")
	jitter   = flag.Duration("jitter", 2*time.Millisecond, "largest random delay of each direction")
	backlog  = flag.Duration("backlog", 0, "how far behind the stream begins; its first 5 s are then not counted")
	burst    = flag.Int("burst", 0, "further bytes in one write every 2 s")
	linkRate = flag.Int64("link", 0, "bits a second of the link, which all streams share")
	only     = flag.String("only", "", "run one stream of this variant")
	duration = flag.Duration("duration", 20*time.Second, "duration of the stream")
)

const writeInterval, bufferSize = 10 * time.Millisecond, 2 << 20

type variant struct {
	name                          string
	sendBufferSize, receiveBuffer int
	// connectionCount connections take the writes in turn.
	connectionCount int
	restarts        bool
}

func must[T any](value T, err error) T {
	check(err)
	return value
}

func check(err error) {
	if err != nil {
		log.Fatal(err)
	}
}

func controlSocket(connection net.Conn, use func(descriptor int)) {
	check(must(connection.(*net.TCPConn).SyscallConn()).Control(func(descriptor uintptr) { use(int(descriptor)) }))
}

func measureStream(network *netem.Network, port int, v variant) string {
	address := fmt.Sprintf("%s:%d", network.Host(0).Address(), port)
	var listener net.Listener
	check(network.Host(0).RunInside(func() (err error) {
		listener, err = net.Listen("tcp", address)
		return err
	}))
	var senders, receivers []net.Conn
	for range v.connectionCount {
		receiver := must(network.Host(1).DialContext(context.Background(), "tcp", address))
		must(receiver.Write([]byte{0}))
		sender := must(listener.Accept())
		must(sender.Read([]byte{0}))
		controlSocket(sender, func(descriptor int) {
			check(unix.SetsockoptString(descriptor, unix.IPPROTO_TCP, unix.TCP_CONGESTION, "bbr"))
			check(unix.SetsockoptInt(descriptor, unix.IPPROTO_TCP, unix.TCP_NOTSENT_LOWAT, 32<<10))
		})
		if v.restarts {
			go congestion.RestartOnBacklog(context.Background(), must(sender.(*net.TCPConn).SyscallConn()))
		}
		if v.sendBufferSize > 0 {
			check(sender.(*net.TCPConn).SetWriteBuffer(v.sendBufferSize))
		}
		if v.receiveBuffer > 0 {
			check(receiver.(*net.TCPConn).SetReadBuffer(v.receiveBuffer))
		}
		senders, receivers = append(senders, sender), append(receivers, receiver)
	}
	start, count, size := time.Now().Add(-*backlog), int((*duration+*backlog)/writeInterval), *rate/100
	buildWrite := func(i int) []byte {
		if i%200 == 199 {
			return make([]byte, size+*burst)
		}
		return make([]byte, size)
	}
	go func() {
		for i := range count {
			time.Sleep(time.Until(start.Add(time.Duration(i) * writeInterval)))
			must(senders[i%len(senders)].Write(buildWrite(i)))
		}
	}()
	var delays []time.Duration
	for i := range count {
		must(io.ReadFull(receivers[i%len(receivers)], buildWrite(i)))
		delays = append(delays, (time.Since(start) - time.Duration(i)*writeInterval).Round(time.Millisecond))
	}
	if *backlog > 0 {
		delays = delays[(*backlog+5*time.Second)/writeInterval:]
		count = len(delays)
	}
	slices.Sort(delays)
	var info *unix.TCPInfo
	controlSocket(senders[0], func(descriptor int) {
		info = must(unix.GetsockoptTCPInfo(descriptor, unix.IPPROTO_TCP, unix.TCP_INFO))
	})
	return fmt.Sprintf("%-14s median %6v, p99 %6v, maximum %6v; limited by the receiver %d ms, the send buffer %d ms; cwnd %d",
		v.name, delays[count/2], delays[count*99/100], delays[count-1], info.Rwnd_limited/1000,
		info.Sndbuf_limited/1000, info.Snd_cwnd)
}

func main() {
	flag.Parse()
	network := must(netem.New(2, 1))
	defer network.Close()
	network.UpdatePaths(func(_, _ int, path *netem.Path) {
		*path = netem.Path{Delay: 10 * time.Millisecond, Jitter: *jitter, Loss: 0.05}
	})
	variants := slices.Repeat([]variant{
		{"default", 0, 0, 1, false}, {"both buffers", bufferSize, bufferSize, 1, false},
		{"4 connections", 0, 0, 4, false}, {"restarts", 0, 0, 1, true},
	}, 4)
	if index := slices.IndexFunc(variants, func(v variant) bool { return v.name == *only }); index >= 0 {
		variants = variants[index : index+1]
	}
	network.Host(1).SetLinkRate(*linkRate)
	results := make([]string, len(variants))
	var group sync.WaitGroup
	for i, v := range variants {
		group.Go(func() { results[i] = measureStream(network, 7000+i, v) })
	}
	group.Wait()
	slices.Sort(results)
	for _, result := range results {
		fmt.Println(result)
	}
}
