package lag

import (
	"maps"
	"net/netip"
	"slices"
	"time"

	"github.com/hulvane/epilog/internal/model/block"
	"github.com/hulvane/epilog/internal/model/peer"
	"github.com/hulvane/epilog/internal/replication/capacity"
	"github.com/hulvane/epilog/internal/transport"
)

const (
	// SampleInterval is how often a replica must call Core.AddSample.
	SampleInterval = 100 * time.Millisecond
	// A report is sent every refreshInterval, and sooner, but at most every
	// minReportInterval, if its log time has moved by minReportedChange.
	refreshInterval   = 500 * time.Millisecond
	minReportInterval = 50 * time.Millisecond
	minReportedChange = 25 * time.Millisecond
	// A new mark is reported at once, unless the last report was within minMarkInterval.
	minMarkInterval = 4 * time.Millisecond
	// A new prefetch position is reported at most every minPrefetchInterval. Log time cannot stand in for a lost one,
	// so it is repeated every prefetchRepeatInterval while the prefetch is open.
	minPrefetchInterval, prefetchRepeatInterval = 15 * time.Millisecond, SampleInterval
	// The prefetch position of a subtree that is short of CPU outlasts its report by departedLifetime. The other sites
	// may be far ahead of a replica that stops counting for a moment, and it could not fetch the difference in time.
	departedLifetime = 3 * time.Second
	// reportLifetime covers two lost reports.
	reportLifetime = 3*refreshInterval + 2*SampleInterval
)

// Core is one node's part in the reporting. It is not safe for concurrent use. Its times
// are monotonic.
type Core struct {
	self            peer.Info
	recipients      []netip.AddrPort
	isInMaintenance map[string]bool

	meter  meter
	marker marker
	// prefetch is the local replica's position.
	prefetch       block.PrefetchPosition
	isPrefetchOpen bool
	// received holds the last report of each sender.
	received map[string]entry
	// relayed holds, on the leader, the last relayed report of each origin.
	relayed map[string]entry
	// departed holds the last report of each sender that has expired or was withdrawn during the open prefetch.
	departed map[string]entry
	lastSent entry
	// acknowledgedAt is when a recipient last acknowledged a report. It is 0 at the start.
	acknowledgedAt time.Duration
	// acknowledgementTimes holds when each sender was last sent an acknowledgement.
	acknowledgementTimes map[string]time.Duration
	outbox               []transport.Datagram
}

// entry is a Report whose log time continues with the local clock.
type entry struct {
	replica string
	// offset is log time minus monotonic time.
	offset     time.Duration
	spareCores float64
	markTime   int64
	prefetch   block.PrefetchPosition
	// at is when the report was received or sent.
	at time.Duration
}

func (e entry) buildReport(sender string, now time.Duration) Report {
	return Report{
		Sender: sender, Replica: e.replica, LogTime: int64(now + e.offset), SpareCores: e.spareCores,
		MarkTime: e.markTime, Prefetch: e.prefetch,
	}
}

// NewCore returns the Core of self, without peers.
func NewCore(self peer.Info) *Core {
	return &Core{
		self: self, received: map[string]entry{}, relayed: map[string]entry{}, departed: map[string]entry{},
		acknowledgementTimes: map[string]time.Duration{},
	}
}

// SetPeers replaces the other live nodes, and the names of the sites in maintenance.
func (c *Core) SetPeers(peers []peer.Info, isInMaintenance map[string]bool) {
	peers = slices.DeleteFunc(slices.Clone(peers), func(info peer.Info) bool { return isInMaintenance[info.Name] })
	c.recipients, c.isInMaintenance = nil, isInMaintenance
	if c.self.Role == peer.Replica && !isInMaintenance[c.self.Name] {
		c.recipients = selectRecipients(c.self, peers)
	}
}

// AddSample measures the local replica.
func (c *Core) AddSample(now time.Duration, progress Progress) {
	c.meter.addSample(now, progress)
	c.marker.spacing = int(markSpacing * progress.GuaranteedBytesPerSecond)
}

// AddBlock takes the Elapsed and the compressed size of each block that the local replica has applied.
// If it returns true, a report may be due.
func (c *Core) AddBlock(blockTime int64, size int) bool { return c.marker.addBlock(blockTime, size) }

// SetPrefetch takes the local replica's position in the last prefetch. A report may then be due.
func (c *Core) SetPrefetch(position block.PrefetchPosition, isOpen bool) {
	c.prefetch, c.isPrefetchOpen = position, isOpen
}

// IsBelowGuaranteedRate reports whether the local replica has been too slow, and has not since proved otherwise.
func (c *Core) IsBelowGuaranteedRate() bool { return c.meter.shortfall.hasAlarm }

// ReceiveReport records the datagram payload from the authenticated node sender.
func (c *Core) ReceiveReport(now time.Duration, sender string, payload []byte) error {
	report, err := decodeReport(payload)
	if err != nil {
		return err
	}
	c.recordReport(c.received, now, sender, report)
	return nil
}

func (c *Core) recordReport(entries map[string]entry, now time.Duration, sender string, report Report) {
	if report.Replica == "" || c.isInMaintenance[sender] || c.isInMaintenance[report.Replica] {
		c.dropReport(entries, now, sender)
	} else {
		delete(c.departed, sender)
		entries[sender] = entry{
			replica: report.Replica, offset: time.Duration(report.LogTime) - now, spareCores: report.SpareCores,
			markTime: report.MarkTime, prefetch: report.Prefetch, at: now,
		}
	}
}

// TakeReport returns the datagram that is due, if any, and its recipients. Call it after
// AddSample, AddBlock and ReceiveReport.
func (c *Core) TakeReport(now time.Duration) (payload []byte, recipients []netip.AddrPort) {
	elapsed := now - c.lastSent.at
	if elapsed < minMarkInterval || len(c.recipients) == 0 {
		return nil, nil
	}
	slowest := c.findSlowest(now)
	hasMoved := elapsed >= minReportInterval && (slowest.offset-c.lastSent.offset).Abs() >= minReportedChange
	isPeriodic := elapsed >= refreshInterval || c.isPrefetchOpen && elapsed >= prefetchRepeatInterval
	hasFetched := c.isPrefetchOpen && elapsed >= minPrefetchInterval && slowest.prefetch != c.lastSent.prefetch
	if !isPeriodic && !hasMoved && !hasFetched && slowest.markTime <= c.lastSent.markTime {
		return nil, nil
	}
	c.lastSent, c.lastSent.at = slowest, now
	return encodeReport(slowest.buildReport("", now)), c.recipients
}

// findSlowest returns the zero entry if the local replica does not count.
//
// A report is dated when it is handled, so its wait in a full link or in the socket of a starved host adds to the
// sender's lag. The local replica's blocks wait as long. While it counts, the leader therefore waits that long anyway.
// Once it does not, forwarding would make the leader wait for it under the names of its healthy children. They reach
// the leader through their other parent, or else are relayed; see Core.HandleDatagram.
func (c *Core) findSlowest(now time.Duration) (slowest entry) {
	c.dropExpired(now)
	if !c.meter.isCounting() {
		return entry{}
	}
	slowest = entry{
		replica: c.self.Name, offset: c.meter.getOffset(), spareCores: c.meter.spareCores, prefetch: c.prefetch,
	}
	if !c.meter.isBacklogged { // Otherwise its log time, which includes backlogLag, must hold the window.
		slowest.markTime = c.marker.markTime
	}
	for _, candidate := range c.received {
		if candidate.offset < slowest.offset {
			slowest.replica, slowest.offset = candidate.replica, candidate.offset
		}
		slowest.spareCores = min(slowest.spareCores, candidate.spareCores)
		slowest.markTime = min(slowest.markTime, candidate.markTime)
		if candidate.prefetch.Compare(slowest.prefetch) < 0 {
			slowest.prefetch = candidate.prefetch
		}
	}
	slowest.prefetch = c.limitToDeparted(slowest.prefetch)
	return slowest
}

// limitToDeparted returns the least of position and those of the departed senders.
func (c *Core) limitToDeparted(position block.PrefetchPosition) block.PrefetchPosition {
	for _, departed := range c.departed {
		if departed.prefetch.ID == position.ID {
			position.Count = min(position.Count, departed.prefetch.Count)
		}
	}
	return position
}

func (c *Core) dropReport(entries map[string]entry, now time.Duration, sender string) {
	dropped, isKnown := entries[sender]
	delete(entries, sender)
	_, isDirect := c.received[sender]
	if isKnown && !isDirect && c.isPrefetchOpen && dropped.spareCores < capacity.AmpleCores {
		c.departed[sender] = entry{prefetch: dropped.prefetch, at: now}
	}
}

func (c *Core) dropExpired(now time.Duration) {
	for _, entries := range []map[string]entry{c.received, c.relayed} {
		for sender, received := range entries {
			if now-received.at > reportLifetime {
				c.dropReport(entries, now, sender)
			}
		}
	}
	maps.DeleteFunc(c.departed, func(_ string, departed entry) bool { return now-departed.at > departedLifetime })
}

// ListReports returns the last report of each sender, with its log time continued to now.
func (c *Core) ListReports(now time.Duration) []Report {
	c.dropExpired(now)
	reports := make([]Report, 0, len(c.received))
	for sender, received := range c.received {
		reports = append(reports, received.buildReport(sender, now))
	}
	for origin, relayed := range c.relayed {
		if _, isDirect := c.received[origin]; !isDirect {
			reports = append(reports, relayed.buildReport(origin, now))
		}
	}
	for i := range reports {
		reports[i].Prefetch = c.limitToDeparted(reports[i].Prefetch)
	}
	return reports
}
