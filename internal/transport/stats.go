package transport

import "sync/atomic"

// Stats holds an Endpoint's totals since its start, and its current sessions.
type Stats struct {
	// Bytes are UDP payload bytes.
	PacketsSent, PacketsReceived, BytesSent, BytesReceived uint64
	// BulkBytesSent counts the packets of bulk responses, with their IP and UDP headers.
	BulkBytesSent uint64
	// PacketsRejected were malformed, of another version, forged or replayed.
	PacketsRejected uint64
	// SendErrors counts batches that the kernel refused in whole or in part.
	SendErrors uint64
	// DatagramsDropped were too large, or found no session in time.
	DatagramsDropped uint64
	// Retransmissions counts shards sent because parity did not cover a loss.
	Retransmissions uint64
	// HandshakesRejected failed authentication; timeouts are not counted.
	Handshakes, HandshakesRejected uint64
	// Sessions is the number of peers with at least one session.
	Sessions int
}

type counters struct {
	packetsSent, packetsReceived, bytesSent, bytesReceived atomic.Uint64
	packetsRejected, sendErrors, datagramsDropped          atomic.Uint64
	retransmissions, handshakes, handshakesRejected        atomic.Uint64
	packetsAuthenticated                                   atomic.Uint64
	sessions                                               atomic.Int64
}

// Stats returns the current counters.
func (e *Endpoint) Stats() Stats {
	c := &e.counters
	return Stats{
		PacketsSent: c.packetsSent.Load(), PacketsReceived: c.packetsReceived.Load(),
		BytesSent: c.bytesSent.Load(), BytesReceived: c.bytesReceived.Load(),
		PacketsRejected: c.packetsRejected.Load(), SendErrors: c.sendErrors.Load(),
		DatagramsDropped: c.datagramsDropped.Load(), Retransmissions: c.retransmissions.Load(),
		Handshakes: c.handshakes.Load(), HandshakesRejected: c.handshakesRejected.Load(),
		Sessions: int(c.sessions.Load()), BulkBytesSent: e.uplink.GetBackgroundSize(),
	}
}
