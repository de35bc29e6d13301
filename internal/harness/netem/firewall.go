package netem

import "sync"

// firewall filters a host's packets as a NAT gateway does. It does not rewrite addresses.
type firewall struct {
	blocksUDP bool
	// udpPeers holds each *Host to which this host has sent a datagram, and which may therefore answer.
	udpPeers sync.Map
}

// BlockInbound puts the host behind a NAT gateway: other hosts can answer it, but can open no TCP
// connection to it and cannot send the first datagram. With blocksUDP, no datagram passes in either direction.
func (h *Host) BlockInbound(blocksUDP bool) { h.firewall.Store(&firewall{blocksUDP: blocksUDP}) }

// passFirewalls reports whether the firewalls of both hosts permit an IPv4 packet with a complete header.
func passFirewalls(packet []byte, sender, receiver *Host) bool {
	const protocolOffset, tcp, udp = 9, 6, 17
	const tcpFlagsOffset, syn, ack = 13, 0x02, 0x10
	outbound, inbound := sender.firewall.Load(), receiver.firewall.Load()
	if packet[protocolOffset] == udp && outbound != nil {
		if outbound.blocksUDP {
			return false
		}
		outbound.udpPeers.Store(receiver, true)
	}
	if inbound == nil {
		return true
	}
	switch packet[protocolOffset] {
	case udp:
		_, isAnswer := inbound.udpPeers.Load(sender)
		return isAnswer
	case tcp:
		offset := int(packet[0]&0x0f)*4 + tcpFlagsOffset
		return offset < len(packet) && packet[offset]&(syn|ack) != syn
	}
	return true
}
