package lag

import (
	"fmt"
	"maps"
	"net/netip"
	"slices"
	"time"

	"github.com/hulvane/epilog/internal/model/peer"
	"github.com/hulvane/epilog/internal/model/wire"
	"github.com/hulvane/epilog/internal/transport"
)

// The first bytes of the datagrams other than a report.
const (
	kindAcknowledgement = 0x80
	kindRelayedReport   = 0x81
)

const (
	// minAcknowledgementInterval answers each periodic report, and few of those between them.
	minAcknowledgementInterval = refreshInterval - SampleInterval
	// acknowledgementTimeout starts the relaying before the last report that arrived expires.
	acknowledgementTimeout = reportLifetime - 2*SampleInterval
	// maxRelayHops is twice the depth of the overlay. It ends a cycle among routes that are changing.
	maxRelayHops = 16
	// maxRelayedOrigins bounds the leader's table, since no session authenticates an origin.
	maxRelayedOrigins = 4096
)

// Route is a node's way to the leader.
type Route struct {
	IsLeader bool
	// NextHop is a peer that is closer to the leader, or the zero value if none is known.
	NextHop netip.AddrPort
}

// HandleDatagram processes a payload from the authenticated node sender at address. It does not retain payload.
func (c *Core) HandleDatagram(
	now time.Duration, route Route, sender string, address netip.AddrPort, payload []byte,
) error {
	switch reader := wire.NewReader(payload); reader.Byte() {
	case kindAcknowledgement:
		c.acknowledgedAt = now
		return nil
	case kindRelayedReport:
		return c.handleRelayedReport(now, route, reader)
	}
	if err := c.ReceiveReport(now, sender, payload); err != nil {
		return err
	}
	// An acknowledgement passes the responsibility for the report to this node. A withdrawal needs no forwarding, so
	// an election, during which no replica counts, starts no relaying.
	_, needsForwarding := c.received[sender]
	if route.IsLeader || len(c.recipients) > 0 && (c.meter.isCounting() || !needsForwarding) {
		c.acknowledgeReport(now, sender, address)
	}
	return nil
}

func (c *Core) acknowledgeReport(now time.Duration, sender string, address netip.AddrPort) {
	maps.DeleteFunc(c.acknowledgementTimes, func(_ string, sentAt time.Duration) bool {
		return now-sentAt >= minAcknowledgementInterval
	})
	if _, isRecent := c.acknowledgementTimes[sender]; !isRecent {
		c.acknowledgementTimes[sender] = now
		c.outbox = append(c.outbox, transport.Datagram{To: address, Payload: []byte{kindAcknowledgement}})
	}
}

func (c *Core) handleRelayedReport(now time.Duration, route Route, reader *wire.Reader) error {
	remainingHops, origin := reader.Enum(maxRelayHops), reader.Text()
	encodedReport := reader.Fixed(reader.Len())
	if len(origin) > maxNameSize {
		reader.Failf("origin of %d bytes, expected at most %d", len(origin), maxNameSize)
	}
	if err := reader.Err(); err != nil {
		return fmt.Errorf("decode relayed lag report: %w", err)
	}
	report, err := decodeReport(encodedReport)
	if err != nil {
		return err
	}
	if !route.IsLeader {
		if remainingHops > 0 {
			c.relayReport(route, remainingHops-1, origin, encodedReport)
		}
	} else if _, isKnown := c.relayed[origin]; isKnown || len(c.relayed) < maxRelayedOrigins {
		c.recordReport(c.relayed, now, origin, report)
	}
	return nil
}

func (c *Core) relayReport(route Route, remainingHops byte, origin string, encodedReport []byte) {
	if !route.NextHop.IsValid() {
		if c.self.Role != peer.Voter {
			return
		}
		remainingHops = 0 // Every other voter gets this copy.
	}
	header := wire.AppendBytes([]byte{kindRelayedReport, remainingHops}, origin)
	c.outbox = append(c.outbox, transport.Datagram{To: route.NextHop, Payload: slices.Concat(header, encodedReport)})
}

// TakeDatagrams returns the datagrams that are due. Call it after AddSample and HandleDatagram. On a voter,
// a datagram without an address is for the consensus port of every other voter.
func (c *Core) TakeDatagrams(now time.Duration, route Route) []transport.Datagram {
	payload, recipients := c.TakeReport(now)
	for _, recipient := range recipients {
		c.outbox = append(c.outbox, transport.Datagram{To: recipient, Payload: payload})
	}
	if payload != nil && now-c.acknowledgedAt > acknowledgementTimeout {
		c.relayReport(route, maxRelayHops, c.self.Name, payload)
	}
	taken := c.outbox
	c.outbox = nil
	return taken
}
