package transport

import (
	"encoding/binary"
	"math/rand/v2"
	"net/netip"
	"sync"

	"github.com/cespare/xxhash/v2"

	"github.com/hulvane/epilog/internal/model/wire"
	"github.com/hulvane/epilog/internal/transport/udp"
)

// A tunnel connects a site to a voter that it cannot reach, through peers that it can. It carries whole packets as
// datagrams, hop by hop, so the two ends run their usual handshake and share keys that no relay has. A relay can
// therefore drop or delay a call, but it cannot read the token in it, alter it, repeat it or answer it.
//
// Each end knows the other by a tunnel address, under which it has an ordinary link. That link is independent of the
// route, which may change with every packet: each node passes a packet toward the voter to its current next hop, and
// remembers the sender as the next hop toward the site.
//
// A tunnel carries no datagrams. Gossip would take its far end for a neighbor, and the route could then lead into the
// tunnel itself.

const (
	// tunnelPrefix is 100::/64, which RFC 6666 reserves for discarded traffic, so no peer has such an address.
	// The other 64 bits identify the end, and the port is its kind.
	tunnelPrefix                    = 0x0100 << 48
	tunnelVoterPort, tunnelSitePort = 1, 2

	// maxTunnelHops is twice the depth of the gossip overlay. It ends a cycle among routes that are changing.
	maxTunnelHops = 16
	// maxReturnRouteCount exceeds the sites of the largest fleet.
	maxReturnRouteCount = 1 << 14
)

// GetTunnelAddress returns the address at which a site calls the voter with that name through its peers.
func GetTunnelAddress(voterName string) netip.AddrPort {
	return buildTunnelAddress(xxhash.Sum64String(voterName), tunnelVoterPort)
}

func buildTunnelAddress(id uint64, port uint16) netip.AddrPort {
	address := binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(make([]byte, 0, 16), tunnelPrefix), id)
	return netip.AddrPortFrom(netip.AddrFrom16([16]byte(address)), port)
}

// IsTunnelAddress reports whether address is the far end of a tunnel. It has a meaning only for one endpoint.
func IsTunnelAddress(address netip.AddrPort) bool {
	bytes := address.Addr().As16()
	return binary.BigEndian.Uint64(bytes[:]) == tunnelPrefix
}

func getTunnelID(address netip.AddrPort) uint64 {
	bytes := address.Addr().As16()
	return binary.BigEndian.Uint64(bytes[8:])
}

// tunnelPacket is the payload of a datagram on ChannelForward.
type tunnelPacket struct {
	isForSite       bool
	remainingHops   byte
	voterID, siteID uint64
	packet          []byte
}

func (p *tunnelPacket) encode() []byte {
	header := append(wire.AppendBool(nil, p.isForSite), p.remainingHops)
	return append(binary.LittleEndian.AppendUint64(binary.LittleEndian.AppendUint64(header, p.voterID), p.siteID),
		p.packet...)
}

func decodeTunnelPacket(payload []byte) (tunnelPacket, error) {
	reader := wire.NewReader(payload)
	decoded := tunnelPacket{
		isForSite: reader.Bool(), remainingHops: reader.Enum(maxTunnelHops),
		voterID: reader.Uint64(), siteID: reader.Uint64(), packet: reader.Rest(),
	}
	return decoded, reader.Err()
}

// tunnelRouter is an endpoint's part in all tunnels, as an end and as a relay.
type tunnelRouter struct {
	endpoint    *Endpoint
	findNextHop func(voter netip.AddrPort) netip.AddrPort
	// siteID is random, so that only the nodes on a tunnel's route can redirect its return route.
	voterID, siteID uint64

	mutex sync.Mutex
	// The maps lead from a siteID to the peer that passed on its last packet. When returnRoutes is full it
	// replaces olderReturnRoutes, which bounds the memory and keeps the routes that are in use.
	returnRoutes, olderReturnRoutes map[uint64]netip.AddrPort
}

// RouteTunnels makes the endpoint use and relay tunnels. findNextHop receives a result of GetTunnelAddress, and
// returns a peer that is closer to that voter, or the zero value. It must not block or send.
func (e *Endpoint) RouteTunnels(findNextHop func(voter netip.AddrPort) netip.AddrPort) {
	router := &tunnelRouter{
		endpoint: e, findNextHop: findNextHop, returnRoutes: map[uint64]netip.AddrPort{},
		voterID: getTunnelID(GetTunnelAddress(e.config.Credentials.Name())), siteID: rand.Uint64(),
	}
	e.tunnels.Store(router)
	e.HandleDatagrams(ChannelForward, router.handleDatagram)
}

// sendBatch takes packets for the far end of a tunnel. One that exceeds a datagram is lost, as on any
// path with a small MTU, so the link keeps to the base size.
func (r *tunnelRouter) sendBatch(batch *udp.Batch) {
	for index := range batch.Len() {
		to := batch.Destination(index)
		sent := tunnelPacket{
			isForSite: to.Port() == tunnelSitePort, remainingHops: maxTunnelHops,
			voterID: getTunnelID(to), siteID: r.siteID, packet: batch.Packet(index),
		}
		if sent.isForSite {
			sent.voterID, sent.siteID = r.voterID, getTunnelID(to)
		}
		r.sendToNextHop(&sent)
	}
}

func (r *tunnelRouter) sendToNextHop(sent *tunnelPacket) {
	var nextHop netip.AddrPort
	if sent.isForSite {
		nextHop = r.findReturnRoute(sent.siteID)
	} else {
		nextHop = r.findNextHop(buildTunnelAddress(sent.voterID, tunnelVoterPort))
	}
	r.endpoint.SendDatagrams(nextHop, ChannelForward, sent.encode()) // It drops a datagram without an address.
}

// handleDatagram runs with Endpoint.receiveMutex held, like every datagram handler.
func (r *tunnelRouter) handleDatagram(from Identity, payload []byte) {
	received, err := decodeTunnelPacket(payload)
	if err != nil {
		r.endpoint.counters.packetsRejected.Add(1)
		return
	}
	isLocal, source := received.siteID == r.siteID, buildTunnelAddress(received.voterID, tunnelVoterPort)
	if !received.isForSite {
		isLocal, source = received.voterID == r.voterID, buildTunnelAddress(received.siteID, tunnelSitePort)
		r.recordReturnRoute(received.siteID, from.Address)
	}
	if isLocal {
		r.endpoint.receivePacket(udp.Packet{From: source, Data: received.packet}, r.endpoint.now())
	} else if received.remainingHops > 0 {
		received.remainingHops--
		r.sendToNextHop(&received)
	}
}

func (r *tunnelRouter) recordReturnRoute(siteID uint64, nextHop netip.AddrPort) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.returnRoutes[siteID] = nextHop; len(r.returnRoutes) >= maxReturnRouteCount {
		r.returnRoutes, r.olderReturnRoutes = map[uint64]netip.AddrPort{}, r.returnRoutes
	}
}

func (r *tunnelRouter) findReturnRoute(siteID uint64) netip.AddrPort {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if nextHop, found := r.returnRoutes[siteID]; found {
		return nextHop
	}
	return r.olderReturnRoutes[siteID]
}
