package gossip

// linkStatusDivisor averages the rates of a LinkStatus over 64 maintenance intervals, or about 3 s.
const linkStatusDivisor = 64

// LinkStatus compares what a node receives with what the log needs. Both rates are compressed bytes of blocks per
// second, over about 3 s.
type LinkStatus struct {
	// ReceiveRate counts the pushed and pulled shards that were needed, so neither parity nor duplicates.
	ReceiveRate float64
	// LogRate is the growth of the log at the peers that follow it. It is zero until one of them has reported it.
	LogRate float64
	// IsPushSuspended is set while push loses too much, and the node pulls the log in order from one peer.
	IsPushSuspended bool
}

// linkStatusMeter only informs operators and admission. No decision of gossip depends on it.
type linkStatusMeter struct {
	receiveRate, logRate float64
	// neededBytes arrived in this maintenance interval.
	neededBytes int
	// reportedLogRate is the latest from a peer that follows the log.
	reportedLogRate int
}

func (m *linkStatusMeter) noteSummary(from *neighbor) {
	// A replica without push may be behind, and then reports only what it receives itself.
	if from.summary.logRate > 0 && (from.isVoter || from.summary.depths.hasPush()) {
		m.reportedLogRate = from.summary.logRate
	}
}

// update takes the seconds since the previous call.
func (m *linkStatusMeter) update(elapsedSeconds float64) {
	weight := min(elapsedSeconds/maintenanceInterval.Seconds()/linkStatusDivisor, 1)
	m.receiveRate += weight * (float64(m.neededBytes)/elapsedSeconds - m.receiveRate)
	m.logRate += weight * (float64(m.reportedLogRate) - m.logRate)
	m.neededBytes = 0
}
