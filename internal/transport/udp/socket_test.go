package udp

import (
	"bytes"
	"errors"
	"fmt"
	"net"
	"net/netip"
	"testing"
	"time"
)

// packetSizes exercises every way in which a run of equal sizes can end.
var packetSizes = []int{100, 100, 40, 40, 100, MaxPacketSize, 1}

func checkBatchDelivery(t *testing.T, sender, receiver Socket, host netip.Addr, allowOffload bool) {
	batch, route := new(Batch), Route{netip.AddrPortFrom(host, receiver.LocalAddress().Port()), allowOffload}
	for index := 0; !batch.IsFull(); index++ {
		size := MaxPacketSize
		if index < len(packetSizes) {
			size = packetSizes[index]
		}
		batch.Commit(route, append(batch.NextBuffer(), bytes.Repeat([]byte{byte(index)}, size)...))
	}
	if err := sender.Send(batch); err != nil {
		t.Fatal(err)
	}
	for index := 0; index < batch.Len(); {
		packets, err := receiver.Receive()
		if err != nil {
			t.Fatalf("receive packet %d: %v", index, err)
		}
		for _, packet := range packets {
			if packet.From != netip.AddrPortFrom(host, sender.LocalAddress().Port()) ||
				!bytes.Equal(packet.Data, batch.Packet(index)) {
				t.Fatalf("packet %d has %d bytes from %v, expected %d bytes", index, len(packet.Data), packet.From,
					len(batch.Packet(index)))
			}
			index++
		}
	}
}

func TestSocketPreservesPackets(t *testing.T) {
	for name, listen := range map[string]func(string) (Socket, error){
		"native":   Listen,
		"portable": func(address string) (Socket, error) { return listenPortable(address) },
	} {
		for address, host := range map[string]string{"127.0.0.1:0": "127.0.0.1", ":0": "127.0.0.1", "[::1]:0": "::1"} {
			t.Run(fmt.Sprint(name, " ", address), func(t *testing.T) {
				sender, err := listen(address)
				if err != nil && host == "::1" {
					t.Skipf("IPv6 is unavailable: %v", err)
				}
				receiver, receiverError := listen(address)
				if err := errors.Join(err, receiverError); err != nil {
					t.Fatal(err)
				}
				defer time.AfterFunc(30*time.Second, func() { _ = receiver.Close() }).Stop()
				checkBatchDelivery(t, sender, receiver, netip.MustParseAddr(host), false)
				checkBatchDelivery(t, sender, receiver, netip.MustParseAddr(host), true)
				if err := errors.Join(sender.Close(), receiver.Close()); err != nil {
					t.Fatal(err)
				}
				if _, err := receiver.Receive(); !errors.Is(err, net.ErrClosed) {
					t.Errorf("error after Close = %v, expected net.ErrClosed", err)
				}
			})
		}
	}
}

func TestFailedDestinationDoesNotAffectOthers(t *testing.T) {
	socket, err := Listen("127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer socket.Close()
	defer time.AfterFunc(30*time.Second, func() { _ = socket.Close() }).Stop()
	// An IPv4 socket cannot send to an IPv6 address.
	batch, invalid := new(Batch), netip.AddrPortFrom(netip.IPv6Loopback(), socket.LocalAddress().Port())
	for _, to := range []netip.AddrPort{socket.LocalAddress(), invalid, socket.LocalAddress()} {
		batch.Commit(Route{To: to}, append(batch.NextBuffer(), 1))
	}
	err = socket.Send(batch)
	if sendError, ok := errors.AsType[*SendError](err); !ok || sendError.To != invalid {
		t.Errorf("error = %v, expected a SendError for %v", err, invalid)
	}
	for receivedCount := 0; receivedCount < 2; {
		packets, err := socket.Receive()
		if err != nil {
			t.Fatalf("received %d packets, expected 2: %v", receivedCount, err)
		}
		receivedCount += len(packets)
	}
}
