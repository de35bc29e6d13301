package checker

import "time"

// ExpiryBound is the time after its TTL by which a healthy cluster must have deleted a key.
const ExpiryBound = 3 * time.Second

// checkExpiringWrite judges the probes that share one healthy period with their write.
// Around a fault, expiry may wait for a leader, or follow clocks that have moved.
func (a *analysis) checkExpiringWrite(write *ExpiringWrite) {
	a.checkErrorCode("http", "writes with a ttl", write.Call)
	if write.ErrorCode == "" {
		a.Counts["expiring keys put"] += write.KeyCount
	}
	// No wall clock affects a TTL, but two hosts' monotonic clocks may differ by 0.1%.
	earliest, latest := write.Start+write.TTL*999/1000, write.End+write.TTL*12/10+ExpiryBound
	for _, probe := range write.Probes {
		_, isHealthy := a.findHealthyPeriod(Call{Node: write.Node, Start: write.Start, End: probe.End})
		if !isHealthy || probe.ErrorCode != "" || probe.End >= earliest && probe.Start <= latest {
			continue
		}
		a.Counts["reads checked for expiry"]++
		if isExpected := probe.End < earliest; probe.IsPresent != isExpected {
			a.addViolation(Expiry, "a read %s of a key put %s with a ttl of %s has IsPresent = %t, expected %t",
				probe.describe(), write.describe(), write.TTL, probe.IsPresent, isExpected)
		}
	}
}
