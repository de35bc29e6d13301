package lag

import (
	"fmt"
	"math"

	"github.com/hulvane/epilog/internal/model/block"
	"github.com/hulvane/epilog/internal/model/wire"
)

const (
	// reportVersion is the first byte of a report. Readers ignore trailing bytes, so
	// fields can be added within a version.
	reportVersion = 1
	// maxNameSize bounds the text that a report can put into the leader's status.
	maxNameSize = 255
	// maxLogTime, in the year 2116, keeps sums of times from overflowing.
	maxLogTime = 1 << 62
	// maxSpareCores limits nothing.
	maxSpareCores = 1000
)

// Report names the slowest replica of a subtree.
type Report struct {
	// Sender is the authenticated node that the report came from. It is not encoded.
	Sender string
	// Replica is empty if no replica of the subtree is keeping up.
	Replica string
	// LogTime is the elapsed time that Replica has reached; see kv.Instant.
	LogTime int64
	// SpareCores is the least sustained spare CPU of the subtree, which may be another replica's.
	SpareCores float64
	// MarkTime is the time of the last mark that every replica of the subtree has applied, or 0; see marker.
	MarkTime int64
	// Prefetch is the least position of the subtree.
	Prefetch block.PrefetchPosition
}

// GetConfirmedTime returns the block time up to which the subtree has applied the log.
//
// A light log has no marks, and a replica that has died or runs an older release reports none. The log
// time covers those. It continues while a replica waits for a block, so only an earlier one is evidence.
func (r Report) GetConfirmedTime() int64 { return max(r.MarkTime, r.LogTime-int64(maxDetectionDelay)) }

func encodeReport(report Report) []byte {
	encoded := wire.AppendUvarints(wire.AppendBytes([]byte{reportVersion}, report.Replica), uint64(report.LogTime),
		uint64(math.Round(report.SpareCores*100)), uint64(report.MarkTime))
	return block.AppendPrefetchPosition(encoded, report.Prefetch)
}

func decodeReport(payload []byte) (Report, error) {
	reader := wire.NewReader(payload)
	version, replica, logTime := reader.Byte(), reader.Text(), reader.Uvarint()
	spareCores := min(maxSpareCores, float64(reader.Uvarint())/100)
	var markTime uint64
	if reader.Len() > 0 {
		markTime = min(reader.Uvarint(), maxLogTime)
	}
	var prefetch block.PrefetchPosition
	if reader.Len() > 0 {
		prefetch = block.ReadPrefetchPosition(reader)
	}
	if version != reportVersion {
		reader.Failf("version %d, expected %d", version, reportVersion)
	}
	if len(replica) > maxNameSize || logTime > maxLogTime {
		reader.Failf("name of %d bytes and log time %d, expected at most %d and %d",
			len(replica), logTime, maxNameSize, maxLogTime)
	}
	if err := reader.Err(); err != nil {
		return Report{}, fmt.Errorf("decode lag report: %w", err)
	}
	return Report{
		Replica: replica, LogTime: int64(logTime), SpareCores: spareCores, MarkTime: int64(markTime),
		Prefetch: prefetch,
	}, nil
}
