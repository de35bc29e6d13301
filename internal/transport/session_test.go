package transport_test

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"net/netip"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/hulvane/epilog/internal/model/peer"
	"github.com/hulvane/epilog/internal/transport"
	"github.com/hulvane/epilog/internal/transport/auth"
	"github.com/hulvane/epilog/internal/transport/secure"
	"github.com/hulvane/epilog/internal/transport/transporttest"
)

func TestDatagramsWaitForHandshakeAndCarryIdentity(t *testing.T) {
	runPair(t, transporttest.Conditions{Duplication: 0.5, Jitter: 5 * time.Millisecond}, func(t *testing.T, p *pair) {
		name, issuedAt := strings.Repeat("n", auth.MaxNameSize), time.Now()
		sender, received := p.Listen(name, peer.Voter), collectDatagrams(p.server)
		largest := generatePayload(transport.MaxDatagramPayload)
		sender.SendDatagrams(p.server.LocalAddress(), transport.ChannelGossip, largest, generatePayload(len(largest)+1))
		// The long name must also fit in a reply.
		p.client.SendDatagrams(sender.LocalAddress(), transport.ChannelGossip, nil)
		time.Sleep(2 * roundTrip)
		if stats := sender.Stats(); len(received) != 1 || stats.DatagramsDropped != 1 || stats.Sessions != 2 {
			t.Fatalf("%d datagrams and stats %+v, expected 1 received, 1 dropped and 2 sessions", len(received), stats)
		}
		actual := <-received
		if from := actual.from; from.Name != name || from.Role != peer.Voter || from.Address != sender.LocalAddress() ||
			!from.IssuedAt.Equal(issuedAt) || !bytes.Equal(actual.payload, largest) {
			t.Errorf("received %d bytes from %+v", len(actual.payload), from)
		}
	})
}

func TestSimultaneousOpensUnderLoss(t *testing.T) {
	runPair(t, transporttest.Conditions{Loss: 0.2, Jitter: 10 * time.Millisecond}, func(t *testing.T, p *pair) {
		durations := make([]time.Duration, 100)
		var callers sync.WaitGroup
		for i := 0; i < len(durations); i += 2 {
			other := p.Listen(fmt.Sprint("site-", i), peer.Voter)
			other.HandleCalls(echoChannel, echoRequest)
			callers.Go(func() { durations[i] = (&pair{p.Network, other, p.server}).checkEcho(t, 10) })
			callers.Go(func() { durations[i+1] = (&pair{p.Network, p.server, other}).checkEcho(t, 10) })
		}
		callers.Wait()
		slices.Sort(durations)
		if durations[89] > 3*roundTrip {
			t.Errorf("p90 of the first call = %v, expected about two round trips", durations[89])
		}
	})
}

func TestTrafficResumesAfterPeerCrash(t *testing.T) {
	runPair(t, transporttest.Conditions{}, func(t *testing.T, p *pair) {
		callError, _ := p.startLongPoll(t.Context())
		p.restartServer()
		received := collectDatagrams(p.server)
		// One round trip reveals the restart, and one is the handshake.
		p.client.SendDatagrams(p.server.LocalAddress(), transport.ChannelGossip, nil)
		time.Sleep(2*roundTrip + 5*time.Millisecond)
		p.client.SendDatagrams(p.server.LocalAddress(), transport.ChannelGossip, nil)
		if duration := p.checkEcho(t, 10); duration > roundTrip*3/2 || len(received) != 1 {
			t.Errorf("call took %v and %d datagrams arrived, expected one round trip and 1", duration, len(received))
		}
		if err := <-callError; !errors.Is(err, transport.ErrUnreachable) || errors.Is(err, transport.ErrNotSent) {
			t.Errorf("error of the call that the crashed peer received = %v, expected only ErrUnreachable", err)
		}
	})
}

func TestUnauthenticatedPacketsDoNotDisturbSession(t *testing.T) {
	type capture struct {
		from, to netip.AddrPort
		packet   []byte
	}
	captures := make(chan capture, 1<<14)
	conditions := transporttest.Conditions{Drop: func(from, to netip.AddrPort, packet []byte) bool {
		captures <- capture{from, to, bytes.Clone(packet)}
		return false
	}}
	runPair(t, conditions, func(t *testing.T, p *pair) {
		received := collectDatagrams(p.server)
		p.client.SendDatagrams(p.server.LocalAddress(), transport.ChannelGossip, []byte("confidential"))
		callError, handlerContext := p.startLongPoll(t.Context())
		for range len(captures) {
			c := <-captures
			if bytes.Contains(c.packet, []byte("confidential")) {
				t.Error("a payload crossed the network unencrypted")
			}
			header, _ := secure.ParseHeader(c.packet)
			p.InjectPacket(c.from, c.to,
				secure.Header{Type: secure.TypeUnknownSession, SessionID: header.SessionID}.Append(nil))
			p.InjectPacket(c.from, c.to, c.packet)
			p.InjectPacket(c.to, c.from, c.packet)
			p.InjectPacket(c.from, c.to, c.packet[:len(c.packet)/2])
			for _, index := range []int{0, 1, 2, 6, len(c.packet) - 1} {
				c.packet[index] ^= 1
				p.InjectPacket(c.from, c.to, c.packet)
				c.packet[index] ^= 1
			}
		}
		time.Sleep(15 * time.Second)
		p.checkEcho(t, 10)
		if len(received) != 1 || len(callError) > 0 || handlerContext.Err() != nil ||
			p.server.Stats().PacketsRejected == 0 {
			t.Errorf("%d datagrams, %d failed calls, handler error %v, stats %+v; expected 1 datagram and an open call",
				len(received), len(callError), handlerContext.Err(), p.server.Stats())
		}
	})
}

func TestUnansweredHellosAreBounded(t *testing.T) {
	var replyCount atomic.Int64
	conditions := transporttest.Conditions{Drop: func(_, _ netip.AddrPort, packet []byte) bool {
		if header, _ := secure.ParseHeader(packet); header.Type == secure.TypeReply {
			replyCount.Add(1)
		}
		return false
	}}
	runPair(t, conditions, func(t *testing.T, p *pair) {
		hello := buildHello(t, p)
		for _, helloCount := range []int{1, 2000} {
			for range helloCount {
				p.InjectPacket(p.NewAddress(), p.server.LocalAddress(), hello)
			}
			time.Sleep(roundTrip)
			if stats := p.server.Stats(); stats.BytesSent > 3*stats.BytesReceived || replyCount.Load() > 256 {
				t.Errorf("%d replies and stats %+v, expected at most 256 and threefold amplification",
					replyCount.Load(), stats)
			}
		}
		if duration := p.checkEcho(t, 10); duration > roundTrip*7/2 {
			t.Errorf("first call took %v, expected one extra round trip for the cookie", duration)
		}
	})
}

func TestOtherClusterIsRejected(t *testing.T) {
	runPair(t, transporttest.Conditions{}, func(t *testing.T, p *pair) {
		credentials := transporttest.NewNetwork(t).Credentials("client", peer.Voter)
		p.client = p.ListenWith(transport.Config{Socket: p.NewSocket(p.NewAddress()), Credentials: credentials})
		_, err := p.callServer(t.Context(), nil)
		if !errors.Is(err, transport.ErrNotSent) || !errors.Is(err, auth.ErrUntrusted) ||
			p.server.Stats().Sessions != 0 {
			t.Errorf("error = %v, expected ErrNotSent and ErrUntrusted, and no session", err)
		}
	})
}

func TestCertificateRotationThenRevocation(t *testing.T) {
	runPair(t, transporttest.Conditions{}, func(t *testing.T, p *pair) {
		var revokedBefore atomic.Int64
		p.server = p.ListenWith(transport.Config{
			Socket: p.NewSocket(p.NewAddress()), Credentials: p.Credentials("server", peer.Voter),
			IsRevoked: func(identity transport.Identity) bool {
				return identity.IssuedAt.UnixNano() < revokedBefore.Load()
			},
		})
		directory := t.TempDir()
		saveError := p.Credentials("client", peer.Replica).Save(directory)
		credentials, err := auth.LoadCredentials(directory)
		if err := errors.Join(saveError, err); err != nil {
			t.Fatal(err)
		}
		p.client = p.ListenWith(transport.Config{Socket: p.NewSocket(p.NewAddress()), Credentials: credentials})
		callError, handlerContext := p.startLongPoll(t.Context())

		rotatedAt := time.Now()
		if err := errors.Join(p.Credentials("client", peer.Replica).Save(directory), credentials.Reload()); err != nil {
			t.Fatal(err)
		}
		time.Sleep(10 * time.Second)
		revokedBefore.Store(rotatedAt.UnixNano())
		time.Sleep(10 * time.Second)
		if handlerContext.Err() != nil {
			t.Fatal("revoking the replaced certificate ended a call")
		}

		revokedBefore.Store(time.Now().UnixNano())
		time.Sleep(2500 * time.Millisecond)
		received := collectDatagrams(p.server)
		p.client.SendDatagrams(p.server.LocalAddress(), transport.ChannelGossip, nil)
		if err := <-callError; !errors.Is(err, transport.ErrUnreachable) {
			t.Errorf("error after revocation = %v, expected ErrUnreachable", err)
		}
		if stats := p.server.Stats(); len(received) > 0 || stats.Sessions != 0 || stats.HandshakesRejected == 0 {
			t.Errorf("%d datagrams and stats %+v after revocation, expected only rejected handshakes", len(received),
				stats)
		}
	})
}

func TestRekeyingKeepsCallsAndIdleSessionsExpire(t *testing.T) {
	runPair(t, transporttest.Conditions{Loss: 0.05}, func(t *testing.T, p *pair) {
		p.checkEcho(t, 10)
		time.Sleep(time.Hour - time.Minute)
		ctx, cancel := context.WithCancel(t.Context())
		_, handlerContext := p.startLongPoll(ctx)
		time.Sleep(35 * time.Minute)
		if stats := p.client.Stats(); handlerContext.Err() != nil || stats.Handshakes != 2 {
			t.Errorf("handler error %v after %d handshakes, expected none after 2", handlerContext.Err(),
				stats.Handshakes)
		}
		cancel()
		time.Sleep(time.Minute)
		before := p.client.Stats()
		time.Sleep(time.Hour)
		if after := p.client.Stats(); after.Sessions != 0 || after.PacketsSent != before.PacketsSent {
			t.Errorf("idle stats changed from %+v to %+v, expected no packets and no session", before, after)
		}
	})
}

func TestPathStatsMeasureDatagramTraffic(t *testing.T) {
	runPair(t, transporttest.Conditions{Loss: 0.2}, func(t *testing.T, p *pair) {
		for range 3000 {
			p.client.SendDatagrams(p.server.LocalAddress(), transport.ChannelGossip, nil)
			time.Sleep(time.Millisecond)
		}
		stats, ok := p.client.PathStats(p.server.LocalAddress())
		if !ok || stats.Loss < 0.15 || stats.Loss > 0.25 || (stats.RoundTrip-roundTrip).Abs() > 2*time.Millisecond {
			t.Errorf("PathStats = %+v, %t; expected 20%% loss and %v", stats, ok, roundTrip)
		}
	})
}

// A responder that was descheduled past handshakeTimeout finds a copy of the hello
// queued before the finish, and answers it with new keys.
func TestFinishOfForgottenHandshakeIsNotRejected(t *testing.T) {
	flights := make(chan []byte, 100)
	var dropsFinish atomic.Bool
	conditions := transporttest.Conditions{Drop: func(_, _ netip.AddrPort, packet []byte) bool {
		header, _ := secure.ParseHeader(packet)
		if dropsFinish.Load() && (header.Type == secure.TypeHello || header.Type == secure.TypeFinish) {
			flights <- bytes.Clone(packet)
		}
		return dropsFinish.Load() && header.Type == secure.TypeFinish
	}}
	for name, loseHandshake := range map[string]func(*pair){
		"timeout": func(*pair) { time.Sleep(4 * time.Second) },
		"restart": (*pair).restartServer,
	} {
		runPair(t, conditions, func(t *testing.T, p *pair) {
			dropsFinish.Store(true)
			p.client.SendDatagrams(p.server.LocalAddress(), transport.ChannelGossip, nil)
			time.Sleep(2 * roundTrip)
			loseHandshake(p)
			dropsFinish.Store(false)
			for range len(flights) {
				p.InjectPacket(p.client.LocalAddress(), p.server.LocalAddress(), <-flights)
			}
			time.Sleep(3 * roundTrip)
			duration, stats := p.checkEcho(t, 10), p.server.Stats()
			if duration > 3*roundTrip || stats.HandshakesRejected != 0 {
				t.Errorf("%s: call took %v after %d rejected handshakes, expected at most three round trips and 0",
					name, duration, stats.HandshakesRejected)
			}
		})
	}
}

func TestEachFlightOfAHandshakeHasItsOwnTimeout(t *testing.T) {
	runPair(t, transporttest.Conditions{}, func(t *testing.T, p *pair) {
		p.SetConditions(transporttest.Conditions{Delay: time.Second})
		p.checkEcho(t, 10)
	})
}
