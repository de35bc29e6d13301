package receiver

import "time"

// Phase is the current step of a catch-up.
type Phase string

// The phases. A catch-up ends with PhaseReplaying, and may skip the two before it.
const (
	PhaseIdle        Phase = "idle"
	PhaseSearching   Phase = "searching"
	PhaseDownloading Phase = "downloading"
	PhaseInstalling  Phase = "installing"
	PhaseReplaying   Phase = "replaying"
)

// Progress describes the catch-up in progress. Bytes are counted as transferred.
type Progress struct {
	Phase Phase
	// TotalBytes is an estimate that improves as data arrives.
	ReceivedBytes, TotalBytes uint64
	BytesPerSecond            float64
	// TimeLeft is the remaining transfer time, or zero while the rate is unknown.
	TimeLeft time.Duration
	// SourceCount is the number of peers with a transfer in flight.
	SourceCount int
	// LagShare is the part of the snapshot by which this node is behind the peers that download it, or negative.
	LagShare float64
	// NeedsNewCheckpoint is set while the signer of the log and of every checkpoint on offer is untrusted.
	NeedsNewCheckpoint bool
}

// IsWorking reports whether a transfer or an installation is in progress. ReceivedBytes counts only
// complete chunks, so on a slow link it can stay the same for minutes.
func (p Progress) IsWorking() bool { return p.SourceCount > 0 || p.Phase == PhaseInstalling }

const (
	rateSampleInterval = 500 * time.Millisecond
	// rateSampleWeight averages the rate over about three seconds.
	rateSampleWeight = 0.2
	// assumedBlockSize estimates the log before any is received.
	assumedBlockSize = 8 << 10
)

// byteRatio relates received bytes to the units they carried: blocks, or chunk bytes.
type byteRatio struct{ bytes, units uint64 }

func (r *byteRatio) add(bytes, units uint64) { r.bytes, r.units = r.bytes+bytes, r.units+units }

func (r *byteRatio) estimateBytes(units uint64, assumedBytesPerUnit float64) float64 {
	if r.units == 0 {
		return float64(units) * assumedBytesPerUnit
	}
	return float64(units) * float64(r.bytes) / float64(r.units)
}

// progressMeter measures one attempt's transfers.
type progressMeter struct {
	log, chunks    byteRatio
	sampledAt      time.Duration
	sampledBytes   uint64
	bytesPerSecond float64
}

func (m *progressMeter) sampleRate(now time.Duration) {
	if now-m.sampledAt < rateSampleInterval {
		return
	}
	total := m.log.bytes + m.chunks.bytes
	sample := float64(total-m.sampledBytes) / (now - m.sampledAt).Seconds()
	if m.sampledBytes == 0 {
		m.bytesPerSecond = sample
	}
	m.bytesPerSecond += rateSampleWeight * (sample - m.bytesPerSecond)
	m.sampledAt, m.sampledBytes = now, total
}

// Progress returns the state as of the last Advance.
func (c *Core) Progress() Progress {
	if c.attempt == nil {
		return Progress{Phase: PhaseIdle}
	}
	chunkBytes := c.missing.chunkBytes + sumSizes(c.missing.repairs)
	measured := &c.attempt.meter
	missingBytes := measured.log.estimateBytes(c.missing.countBlocks(), assumedBlockSize) +
		measured.chunks.estimateBytes(chunkBytes, 1)
	progress := Progress{
		Phase: c.getPhase(), ReceivedBytes: measured.log.bytes + measured.chunks.bytes,
		BytesPerSecond: measured.bytesPerSecond,
		SourceCount:    c.sources.selectSlots(func(s *source) bool { return s.flow.pendingCount > 0 }).count(),
	}
	progress.LagShare = c.measureLag()
	progress.NeedsNewCheckpoint = c.isBlockedByLog() && c.installation == nil
	progress.TotalBytes = progress.ReceivedBytes + uint64(missingBytes)
	// A stalled transfer's rate decays towards zero, and its estimate means nothing.
	const minBytesPerSecond = 1 << 10
	if progress.BytesPerSecond >= minBytesPerSecond {
		progress.TimeLeft = time.Duration(missingBytes / progress.BytesPerSecond * float64(time.Second))
	}
	return progress
}

func (c *Core) getPhase() Phase {
	switch {
	case c.control.Kind == Install:
		return PhaseInstalling
	case c.installation != nil || len(c.missing.repairs) > 0:
		return PhaseDownloading
	case c.needsSnapshot() || len(c.missing.pieces) > 0 && c.missing.pieces[0].holders == 0:
		return PhaseSearching
	default:
		return PhaseReplaying
	}
}
