package membership

import (
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"net"
	"net/netip"
	"time"

	"github.com/hashicorp/memberlist"

	"github.com/hulvane/epilog/internal/model/peer"
	"github.com/hulvane/epilog/internal/model/wire"
	"github.com/hulvane/epilog/internal/transport"
)

// The first byte of a call on ChannelMembership.
const (
	callCheckName = 1
	callStream    = 2
	callGetDigest = 3
)

// packetQueueLength holds many seconds of traffic. Overflow is packet loss.
const packetQueueLength = 256

// transportAdapter implements memberlist.Transport. Packets are datagrams. Every
// memberlist stream is one request and one response, so it is a call.
type transportAdapter struct {
	// ctx ends the adapter's calls, since memberlist passes no context.
	ctx      context.Context
	self     peer.Info
	endpoint Endpoint
	table    *table
	packets  chan *memberlist.Packet
	streams  chan net.Conn
}

func newTransportAdapter(ctx context.Context, self peer.Info, endpoint Endpoint, members *table) *transportAdapter {
	adapter := &transportAdapter{
		ctx: ctx, self: self, endpoint: endpoint, table: members,
		packets: make(chan *memberlist.Packet, packetQueueLength), streams: make(chan net.Conn),
	}
	endpoint.HandleDatagrams(transport.ChannelMembership, adapter.handleDatagram)
	endpoint.HandleCalls(transport.ChannelMembership, adapter.handleCall)
	return adapter
}

func (a *transportAdapter) FinalAdvertiseAddr(string, int) (net.IP, int, error) {
	return a.self.Address.Addr().AsSlice(), int(a.self.Address.Port()), nil
}

func (a *transportAdapter) PacketCh() <-chan *memberlist.Packet { return a.packets }
func (a *transportAdapter) StreamCh() <-chan net.Conn           { return a.streams }
func (a *transportAdapter) Shutdown() error                     { return nil }

func (a *transportAdapter) WriteTo(payload []byte, address string) (time.Time, error) {
	to, err := netip.ParseAddrPort(address)
	if err == nil {
		a.endpoint.SendDatagrams(to, transport.ChannelMembership, payload)
	}
	return time.Now(), err
}

func (a *transportAdapter) handleDatagram(from transport.Identity, payload []byte) {
	select {
	case a.packets <- &memberlist.Packet{
		Buf: bytes.Clone(payload), From: net.UDPAddrFromAddrPort(from.Address), Timestamp: time.Now(),
	}:
	default:
	}
}

func (a *transportAdapter) DialTimeout(address string, timeout time.Duration) (net.Conn, error) {
	to, err := netip.ParseAddrPort(address)
	if err != nil {
		return nil, err
	}
	return newStream(a.self.Address, to, func(request []byte) ([]byte, error) {
		response, err := a.callPeer(to, callStream, wire.Compress(request), timeout)
		if err != nil {
			return nil, err
		}
		return decodeStream(response, a.self.Name)
	}), nil
}

// checkName succeeds if target answers at its address. It is far cheaper than
// encoding the member table for a peer that is probably dead.
func (a *transportAdapter) checkName(target peer.Info) error {
	name, err := a.callPeer(target.Address, callCheckName, nil, contactTimeout)
	if err == nil && string(name) != target.Name {
		return fmt.Errorf("node at %s is %q, expected %q", target.Address, name, target.Name)
	}
	return err
}

// hasOtherDigest reports whether target answers, but not with the digest of this node's table. A release that has
// no digest answers with an error.
func (a *transportAdapter) hasOtherDigest(target peer.Info) bool {
	digest, err := a.callPeer(target.Address, callGetDigest, nil, contactTimeout)
	if errors.Is(err, context.DeadlineExceeded) || errors.Is(err, transport.ErrUnreachable) {
		return false
	}
	return !bytes.Equal(digest, a.encodeDigest())
}

func (a *transportAdapter) encodeDigest() []byte {
	return binary.LittleEndian.AppendUint64(nil, a.table.getDigest())
}

func (a *transportAdapter) callPeer(
	to netip.AddrPort, kind byte, payload []byte, timeout time.Duration,
) ([]byte, error) {
	ctx, cancel := context.WithTimeout(a.ctx, timeout)
	defer cancel()
	return a.endpoint.Call(ctx, to, transport.ChannelMembership, append([]byte{kind}, payload...))
}

func (a *transportAdapter) handleCall(ctx context.Context, from transport.Identity, request []byte) ([]byte, error) {
	reader := wire.NewReader(request)
	switch kind := reader.Byte(); kind {
	case callCheckName:
		return []byte(a.self.Name), nil
	case callGetDigest:
		return a.encodeDigest(), nil
	case callStream:
		accepted := newStream(a.self.Address, from.Address, func([]byte) ([]byte, error) {
			return decodeStream(reader.Rest(), a.self.Name)
		})
		select {
		case a.streams <- accepted:
			// No operation on the stream blocks, so memberlist closes it promptly.
			<-accepted.closed
			return wire.Compress(accepted.output), nil
		case <-a.ctx.Done():
			return nil, a.ctx.Err()
		case <-ctx.Done():
			return nil, ctx.Err()
		}
	default:
		return nil, fmt.Errorf("%w: membership call kind %d", wire.ErrMalformed, kind)
	}
}
