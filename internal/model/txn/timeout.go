package txn

import "time"

// The default timeout of a write covers two elections, plus staging at less than
// the share of the default admission limits that it is guaranteed.
const (
	baseWriteTimeout        = 5 * time.Second
	minStagedBytesPerSecond = 512 << 10
	minStagedOpsPerSecond   = 25_000
)

// EstimateTimeout returns the timeout for a write that logs size bytes in opCount operations.
func EstimateTimeout(size, opCount int) time.Duration {
	seconds := size/minStagedBytesPerSecond + opCount/minStagedOpsPerSecond
	return baseWriteTimeout + time.Duration(seconds)*time.Second
}
