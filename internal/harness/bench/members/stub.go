package members

import (
	"bytes"
	"context"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"net"
	"net/netip"
	"time"

	"github.com/hulvane/epilog/internal/base/syncutil"
	"github.com/hulvane/epilog/internal/harness/sim/simnet"
	"github.com/hulvane/epilog/internal/model/peer"
	"github.com/hulvane/epilog/internal/model/system"
	"github.com/hulvane/epilog/internal/replication/membership"
	"github.com/hulvane/epilog/internal/replication/membership/membershiptest"
	"github.com/hulvane/epilog/internal/service/apitypes"
	"github.com/hulvane/epilog/internal/service/fleet"
	"github.com/hulvane/epilog/internal/service/registry"
	"github.com/hulvane/epilog/internal/transport"
	"github.com/hulvane/epilog/internal/transport/auth"
	"github.com/hulvane/epilog/internal/transport/udp"
)

// stub is a member with its own certificate, socket and sessions. It contacts its relays and answers SWIM and the
// fleet's polls. It takes its state and its member table from the model, and has no part in gossip.
type stub struct {
	site      system.Site
	endpoint  *transport.Endpoint
	fleet     *fleet.Fleet
	followers registry.Table
}

func (b *benchmark) startStub(name string, region simnet.Region, authority *auth.Authority) (*stub, error) {
	credentials, err := authority.Issue(name, peer.Replica)
	if err != nil {
		return nil, err
	}
	connection, err := net.ListenUDP("udp", net.UDPAddrFromAddrPort(netip.MustParseAddrPort("127.0.0.1:0")))
	if err != nil {
		return nil, err
	}
	socket := &stubSocket{UDPConn: connection}
	if b.WAN {
		socket.roundTrip, socket.loss = simnet.RoundTrip(simnet.USEast, region), referenceLoss
	}
	s := &stub{site: system.Site{
		Name: name, Address: socket.LocalAddress().String(), Region: region.String(), FailureDomain: name,
	}}
	s.endpoint, err = transport.Listen(transport.Config{
		Socket: socket, Credentials: credentials, Logger: slog.New(slog.DiscardHandler),
	})
	if err != nil {
		return nil, err
	}
	s.fleet = fleet.New(fleet.Config{
		Name: name, Endpoint: s.endpoint, Store: b.model.GetStore(), Followers: &s.followers,
		FindMember: func(string) (membership.Member, bool) { return membership.Member{}, false },
		ListVoters: func() []system.Site { return b.voters },
		ResolveAddress: func(_ context.Context, address string, _ time.Duration) (netip.AddrPort, error) {
			return netip.ParseAddrPort(address)
		},
		Status: func() apitypes.Status {
			status := *b.modelStatus.Load()
			status.Name, status.Region, status.AppliedIndex = name, s.site.Region, b.model.GetStore().Head().Index
			status.CredentialsFingerprint = credentials.Fingerprint()
			return status
		},
	})
	s.endpoint.HandleDatagrams(transport.ChannelMembership, func(from transport.Identity, payload []byte) {
		if ack := membershiptest.BuildAck(payload); ack != nil {
			s.endpoint.SendDatagrams(from.Address, transport.ChannelMembership, ack)
		}
	})
	s.endpoint.HandleCalls(transport.ChannelMembership,
		func(ctx context.Context, _ transport.Identity, request []byte) ([]byte, error) {
			if request[0] == membershiptest.CallCheckName {
				return []byte(name), nil
			}
			return b.callModel(ctx, request)
		})
	return s, nil
}

// reportFollowers registers the followers of s in turn, each at the interval of a real one, until ctx ends.
func (b *benchmark) reportFollowers(ctx context.Context, s *stub) {
	const pollInterval = 200 * time.Millisecond
	start, firstInstance, pollCount := time.Now(), rand.Uint64(), 0
	syncutil.Repeat(ctx, pollInterval/time.Duration(b.Followers), nil, func() {
		index, now, report := pollCount%b.Followers, time.Now(), *b.modelStatus.Load()
		pollCount++
		report.Name, report.Parents = fmt.Sprint(s.site.Name, "-", index), nil
		report.AppliedIndex = b.model.GetStore().Head().Index
		_, _ = s.followers.RecordFollowers([]registry.Follower{{ // A refusal shows in the count of followers.
			Name: report.Name, Instance: firstInstance + uint64(index), Timeout: registry.DefaultTimeout,
			StartedAt: start, HeardAt: now, Report: &report,
		}}, now)
	})
}

// callModel passes a call of membership to the model.
func (b *benchmark) callModel(ctx context.Context, request []byte) ([]byte, error) {
	return b.stubs[0].endpoint.Call(ctx, b.modelAddress, transport.ChannelMembership, request)
}

// referenceLoss is that of the reference network, in each direction.
const referenceLoss = 0.05

// stubSocket is a udp.Socket without the megabyte of buffers that batching needs. It delays what it sends by a
// whole round trip.
type stubSocket struct {
	*net.UDPConn
	roundTrip time.Duration
	loss      float64
	buffer    [udp.MaxPacketSize]byte
}

func (s *stubSocket) Receive() ([]udp.Packet, error) {
	for {
		length, from, err := s.ReadFromUDPAddrPort(s.buffer[:])
		if err != nil {
			return nil, err
		} else if rand.Float64() >= s.loss {
			return []udp.Packet{{From: udp.Unmap(from), Data: s.buffer[:length]}}, nil
		}
	}
}

func (s *stubSocket) Send(batch *udp.Batch) error {
	for index := range batch.Len() {
		if packet, to := bytes.Clone(batch.Packet(index)), batch.Destination(index); rand.Float64() >= s.loss {
			time.AfterFunc(s.roundTrip, func() { _, _ = s.WriteToUDPAddrPort(packet, to) }) // A failure is a loss.
		}
	}
	return nil
}

func (s *stubSocket) LocalAddress() netip.AddrPort {
	return udp.Unmap(s.LocalAddr().(*net.UDPAddr).AddrPort())
}
