package apitypes

import "github.com/hulvane/epilog/internal/model/system"

// AlarmBelowGuaranteedRate is among the Alarms of a replica that no longer counts for admission.
const AlarmBelowGuaranteedRate = "this replica cannot carry the guaranteed rate, so writes no longer wait for it; " +
	"give it the link that `epilog limits show` names, or replace it with a scoped follower"

// Limits is the response of GET /v1/limits.
type Limits struct {
	system.GuaranteedRate
	// A replica needs LinkBitsPerSecond for values that compress four times, as JSON rules do.
	LinkBitsPerSecond               int64 `json:"link_bits_per_second"`
	IncompressibleLinkBitsPerSecond int64 `json:"incompressible_link_bits_per_second"`
}

// DescribeLimits returns rate with the link that it needs.
func DescribeLimits(rate system.GuaranteedRate) Limits {
	limits := Limits{GuaranteedRate: rate}
	limits.LinkBitsPerSecond, limits.IncompressibleLinkBitsPerSecond = rate.GetLinkBitsPerSecond()
	return limits
}
