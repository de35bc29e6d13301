package system

import (
	"cmp"
	"fmt"

	"github.com/hulvane/epilog/internal/model/kv"
)

// GuaranteedRates holds at most one record, under the empty name. Without it, DefaultGuaranteedRate applies.
const GuaranteedRates Table[GuaranteedRate] = "guaranteed-rate"

// GuaranteedRate is the write load that every replica is sized for. The leader accepts a load within both
// members whatever the sites report, and a replica that cannot carry it stops limiting the others.
type GuaranteedRate struct {
	ChangesPerSecond int `json:"changes_per_second,omitzero"`
	// BytesPerSecond counts the keys and values of requests, before compression.
	BytesPerSecond int `json:"bytes_per_second,omitzero"`
}

// DefaultGuaranteedRate is a tenth above the rated load of 3,000 changes and 2.3 MB a second.
var DefaultGuaranteedRate = GuaranteedRate{ChangesPerSecond: 3300, BytesPerSecond: 2_500_000}

// Below minGuaranteedRate, one request of the largest inline size would take over a third of a second of it.
// maxGuaranteedRate is about what the voters can sequence.
var (
	minGuaranteedRate = GuaranteedRate{ChangesPerSecond: 300, BytesPerSecond: 250_000}
	maxGuaranteedRate = GuaranteedRate{ChangesPerSecond: 500_000, BytesPerSecond: 100_000_000}
)

const (
	// ordinaryCompressionRatio is that of the log of JSON rules.
	ordinaryCompressionRatio = 2_300_000.0 / 550_000
	// linkBitsPerByte is what a site's link needs for each byte of a request that does not compress: packet
	// headers, the parity for 5% loss and a quarter to spare make it twice the 8 bits.
	linkBitsPerByte = 16
)

// ReadGuaranteedRate returns the rate in force. A damaged record, which has an alarm of its own, gives the default.
func ReadGuaranteedRate(state kv.Reader) GuaranteedRate {
	if rate, found, _ := GuaranteedRates.Get(state, ""); found && rate.Validate() == nil {
		return rate
	}
	return DefaultGuaranteedRate
}

// Validate reports a member that is out of range.
func (r GuaranteedRate) Validate() error {
	checkRange := func(name string, value, low, high int) error {
		if value < low || value > high {
			return fmt.Errorf("%s is %d, expected %d to %d", name, value, low, high)
		}
		return nil
	}
	low, high := minGuaranteedRate, maxGuaranteedRate
	return cmp.Or(checkRange("changes_per_second", r.ChangesPerSecond, low.ChangesPerSecond, high.ChangesPerSecond),
		checkRange("bytes_per_second", r.BytesPerSecond, low.BytesPerSecond, high.BytesPerSecond))
}

// GetLogBytesPerSecond returns the compressed log that the rate makes of values that compress as JSON rules do.
func (r GuaranteedRate) GetLogBytesPerSecond() float64 {
	return float64(r.BytesPerSecond) / ordinaryCompressionRatio
}

// GetLinkBitsPerSecond returns the link that a replica needs for values that compress four times, and for
// values that do not compress.
func (r GuaranteedRate) GetLinkBitsPerSecond() (compressible, incompressible int64) {
	incompressible = int64(r.BytesPerSecond) * linkBitsPerByte
	return incompressible / 4, incompressible
}
