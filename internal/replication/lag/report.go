package lag

import (
	"fmt"
	"math"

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
}

func encodeReport(report Report) []byte {
	return wire.AppendUvarints(wire.AppendBytes([]byte{reportVersion}, report.Replica), uint64(report.LogTime),
		uint64(math.Round(report.SpareCores*100)))
}

func decodeReport(payload []byte) (Report, error) {
	reader := wire.NewReader(payload)
	version, replica, logTime := reader.Byte(), reader.Text(), reader.Uvarint()
	spareCores := min(maxSpareCores, float64(reader.Uvarint())/100)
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
	return Report{Replica: replica, LogTime: int64(logTime), SpareCores: spareCores}, nil
}
