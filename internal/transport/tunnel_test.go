package transport_test

import (
	"bytes"
	"context"
	"errors"
	"math/rand/v2"
	"net/netip"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/hulvane/epilog/internal/base/syncutil/virtualtime"
	"github.com/hulvane/epilog/internal/model/peer"
	"github.com/hulvane/epilog/internal/transport"
	"github.com/hulvane/epilog/internal/transport/transporttest"
)

// tunnelFixture is a site, two relays and an echoing voter, on a network with 5% loss.
type tunnelFixture struct {
	*transporttest.Network
	site, voter *transport.Endpoint
	relays      [2]*transport.Endpoint
	callCount   atomic.Int32
}

func runTunnelTest(t *testing.T, test func(*testing.T, *tunnelFixture)) {
	virtualtime.RunTest(t, func(t *testing.T) {
		f := &tunnelFixture{Network: transporttest.NewNetwork(t)}
		f.site, f.voter = f.Listen("site", peer.Replica), f.Listen("voter", peer.Voter)
		f.relays = [2]*transport.Endpoint{f.Listen("first", peer.Replica), f.Listen("second", peer.Replica)}
		f.SetConditions(transporttest.Conditions{Delay: oneWayDelay, Loss: 0.05})
		routeTunnelsTo(f.site, f.relays[0])
		routeTunnelsTo(f.relays[0], f.voter)
		routeTunnelsTo(f.relays[1], f.voter)
		routeTunnelsTo(f.voter, f.voter)
		f.voter.HandleCalls(echoChannel, func(_ context.Context, from transport.Identity, data []byte) ([]byte, error) {
			if f.callCount.Add(1); from.Name != "site" {
				t.Errorf("the caller is %q, expected the site", from.Name)
			}
			return data, nil
		})
		test(t, f)
	})
}

// routeTunnelsTo takes the next hops in turn, one for each packet.
func routeTunnelsTo(endpoint *transport.Endpoint, nextHops ...*transport.Endpoint) {
	var packetCount atomic.Int32
	endpoint.RouteTunnels(func(netip.AddrPort) netip.AddrPort {
		return nextHops[int(packetCount.Add(1))%len(nextHops)].LocalAddress()
	})
}

func (f *tunnelFixture) callVoter(t *testing.T, request []byte) error {
	response, err := f.site.Call(t.Context(), transport.GetTunnelAddress("voter"), echoChannel, request)
	if err == nil && !bytes.Equal(response, request) {
		t.Errorf("the echo of %d bytes has %d other bytes", len(request), len(response))
	}
	return err
}

func TestTunnelCarriesCallsBothWaysWhileItsRouteChanges(t *testing.T) {
	runTunnelTest(t, func(t *testing.T, f *tunnelFixture) {
		routeTunnelsTo(f.site, f.relays[0], f.relays[1])
		routeTunnelsTo(f.relays[0], f.relays[1])
		if err := f.callVoter(t, generatePayload(1<<20)); err != nil {
			t.Fatal(err)
		}
		f.site.HandleCalls(transport.ChannelFleet, echoRequest)
		address, _ := f.voter.FindSessionAddress("site")
		if _, err := f.voter.CallNode(t.Context(), "site", address, transport.ChannelFleet, nil, false); err != nil {
			t.Errorf("call from the voter to %v: %v", address, err)
		}
		if address, found := f.site.FindSessionAddress("voter"); found {
			t.Errorf("the site lists the voter at %v, where gossip cannot reach it", address)
		}
	})
}

func TestRelayCannotReadAlterOrRepeatACall(t *testing.T) {
	runTunnelTest(t, func(t *testing.T, f *tunnelFixture) {
		secret, relay, random := []byte("the secret of a token"), f.relays[0], rand.New(rand.NewPCG(1, 2))
		var mutex sync.Mutex
		var recorded [][]byte
		relay.HandleDatagrams(transport.ChannelForward, func(from transport.Identity, payload []byte) {
			mutex.Lock()
			defer mutex.Unlock()
			if bytes.Contains(payload, secret) {
				t.Error("the relay can read the request or its echo")
			}
			to, altered := f.site, bytes.Clone(payload)
			if from.Name == "site" {
				to, recorded = f.voter, append(recorded, bytes.Clone(payload))
			}
			const tunnelHeaderSize = 18
			if isData := payload[tunnelHeaderSize+1] == 0; isData {
				altered[len(altered)-1-random.IntN(16)] ^= 1
			}
			relay.SendDatagrams(to.LocalAddress(), transport.ChannelForward, altered, payload)
		})
		if err := f.callVoter(t, secret); err != nil {
			t.Fatal(err)
		}
		time.Sleep(time.Minute)
		mutex.Lock()
		relay.SendDatagrams(f.voter.LocalAddress(), transport.ChannelForward, recorded...)
		mutex.Unlock()
		if time.Sleep(time.Minute); f.callCount.Load() != 1 {
			t.Errorf("the handler ran %d times, expected once", f.callCount.Load())
		}
	})
}

func TestReplicaCannotEndATunnelInPlaceOfTheVoter(t *testing.T) {
	runTunnelTest(t, func(t *testing.T, f *tunnelFixture) {
		namesake := f.Listen("voter", peer.Replica)
		namesake.HandleCalls(echoChannel, echoRequest)
		routeTunnelsTo(namesake, f.voter)
		routeTunnelsTo(f.site, namesake)
		if err := f.callVoter(t, nil); !errors.Is(err, transport.ErrNotSent) {
			t.Errorf("error = %v, expected that the request is not sent", err)
		}
	})
}

func TestCycleOfTunnelRoutesEnds(t *testing.T) {
	runTunnelTest(t, func(t *testing.T, f *tunnelFixture) {
		f.SetConditions(transporttest.Conditions{Delay: oneWayDelay})
		routeTunnelsTo(f.relays[0], f.relays[1])
		routeTunnelsTo(f.relays[1], f.relays[0])
		if err := f.callVoter(t, nil); !errors.Is(err, transport.ErrNotSent) {
			t.Errorf("error = %v, expected that the request is not sent", err)
		}
		time.Sleep(5 * time.Second)
		sentCount := f.relays[0].Stats().PacketsSent
		if time.Sleep(time.Second); f.relays[0].Stats().PacketsSent != sentCount {
			t.Error("packets still circulate")
		}
	})
}
