package netem

import (
	"errors"
	"net"
	"net/netip"
	"os"
	"sync"
	"testing"
	"time"
)

const testPort = 9000

// startNetwork returns a network with one UDP socket in each host.
func startNetwork(t testing.TB, hostCount int) (*Network, []*net.UDPConn) {
	network, err := New(hostCount, 1)
	if errors.Is(err, os.ErrPermission) || errors.Is(err, os.ErrNotExist) || errors.Is(err, errors.ErrUnsupported) {
		t.Skip(err)
	} else if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { network.Close() })
	sockets := make([]*net.UDPConn, hostCount)
	for i := range sockets {
		if err := network.Host(i).RunInside(func() (err error) {
			sockets[i], err = net.ListenUDP("udp4", &net.UDPAddr{IP: GetAddress(i).AsSlice(), Port: testPort})
			return err
		}); err != nil {
			t.Fatal(err)
		}
		t.Cleanup(func() { sockets[i].Close() })
	}
	return network, sockets
}

func sendPackets(t testing.TB, socket *net.UDPConn, to, count int) {
	payload := make([]byte, 1200)
	for range count {
		if _, err := socket.WriteToUDPAddrPort(payload, netip.AddrPortFrom(GetAddress(to), testPort)); err != nil {
			t.Error(err)
		}
	}
}

func waitForPackets(t testing.TB, network *Network, count uint64) Stats {
	for deadline := time.Now().Add(20 * time.Second); time.Now().Before(deadline); time.Sleep(time.Millisecond) {
		if stats := network.Stats(); stats.Delivered+stats.Lost+stats.Overflowed >= count {
			return stats
		}
	}
	t.Fatalf("stats = %+v, expected %d packets", network.Stats(), count)
	return Stats{}
}

func TestOneWayPartitionAndHeal(t *testing.T) {
	network, sockets := startNetwork(t, 3)
	network.BlockOneWay([]int{0}, []int{1})
	sendPackets(t, sockets[0], 1, 1)
	sendPackets(t, sockets[1], 0, 2)
	sendPackets(t, sockets[0], 2, 4)
	if stats := waitForPackets(t, network, 7); stats.Lost != 1 {
		t.Fatalf("stats = %+v, expected 1 lost packet", stats)
	}
	network.Heal()
	sendPackets(t, sockets[0], 1, 1)
	if stats := waitForPackets(t, network, 8); stats.Lost != 1 {
		t.Fatalf("stats after Heal = %+v, expected no further loss", stats)
	}
}

func TestLossAndDelay(t *testing.T) {
	const delay = 40 * time.Millisecond
	network, sockets := startNetwork(t, 2)
	network.UpdatePaths(func(_, _ int, path *Path) { *path = Path{Delay: delay, Loss: 0.2} })
	start := time.Now()
	sendPackets(t, sockets[0], 1, 20)
	_, sender, err := sockets[1].ReadFromUDPAddrPort(make([]byte, MTU))
	if elapsed := time.Since(start); err != nil || elapsed < delay || sender.Addr() != network.Host(0).Address() {
		t.Errorf("received from %v after %v with error %v, expected host 0 after %v", sender, elapsed, err, delay)
	}
	sendPackets(t, sockets[0], 1, 1980)
	if stats := waitForPackets(t, network, 2000); stats.Lost < 340 || stats.Lost > 460 {
		t.Errorf("stats = %+v, expected about 400 lost packets", stats)
	}
}

func TestDialReachesOnlyTheHostsOwnLoopback(t *testing.T) {
	network, _ := startNetwork(t, 2)
	var listener net.Listener
	if err := network.Host(0).RunInside(func() (err error) {
		listener, err = net.Listen("tcp", "127.0.0.1:0")
		return err
	}); err != nil {
		t.Fatal(err)
	}
	defer listener.Close()
	for hostIndex, expected := range []bool{true, false} {
		connection, err := network.Host(hostIndex).DialContext(t.Context(), "tcp", listener.Addr().String())
		if err == nil {
			connection.Close()
		}
		if (err == nil) != expected {
			t.Errorf("dial from host %d: error = %v, expected success = %v", hostIndex, err, expected)
		}
	}
}

func TestLinkQueueSerializesAndDropsTail(t *testing.T) {
	var queue linkQueue
	for i := 1; i <= 60; i++ {
		p := &packet{size: 1250} // 1 ms at 10 Mbit/s.
		admitted := queue.admitPacket(p, 10e6)
		if admitted != (i <= 51) || admitted && p.due != time.Duration(i)*time.Millisecond {
			t.Fatalf("packet %d: admitted = %v, due = %v", i, admitted, p.due)
		}
	}
}

func BenchmarkForwarding(b *testing.B) {
	const hostCount, batchSize = 16, 1000
	network, sockets := startNetwork(b, hostCount)
	network.UpdatePaths(func(_, _ int, path *Path) { path.Delay = time.Millisecond })
	var sentCount uint64
	for b.Loop() {
		var senders sync.WaitGroup
		for i, socket := range sockets {
			senders.Go(func() { sendPackets(b, socket, (i+1)%hostCount, batchSize) })
		}
		senders.Wait()
		sentCount += hostCount * batchSize
		waitForPackets(b, network, sentCount)
	}
	b.ReportMetric(float64(sentCount)/b.Elapsed().Seconds(), "packets/s")
}
