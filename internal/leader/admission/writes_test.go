package admission

import (
	"testing"
	"time"

	"github.com/hulvane/epilog/internal/model/system"
)

// The flood may take 90% of the limit and staging a third, so together they keep the burst of all writes used up.
func TestFloodBesideStagingKeepsOutNoLightToken(t *testing.T) {
	const bytesPerSecond, interval, duration = 500_000, 10 * time.Millisecond, 30 * time.Second
	for _, isFloodOfAdministrator := range []bool{false, true} {
		l := NewLimiter(0)
		l.SetLimits(Limits{GuaranteedRate: system.DefaultGuaranteedRate, MaxLogBytesPerSecond: bytesPerSecond})
		refusedCount, totalSize := 0, 0
		for now := time.Duration(0); now < duration; now += interval {
			blockSize := 0
			offerWrite := func(token *system.Token, size int) (isAdmitted bool) {
				_, err := l.AdmitWrite(now, l.GetAccount(token.Name), token, 1)
				if err == nil {
					l.AddUsage(l.GetAccount(token.Name), size, nil)
					blockSize += size
				}
				return err == nil
			}
			offerWrite(&system.Token{Name: "flood", Admin: isFloodOfAdministrator}, 10_000)
			if now%(25*interval) == 0 && !offerWrite(&system.Token{Name: "operator"}, 1000) {
				refusedCount++
			}
			if allowance := l.GetAllowance(now, l.GetStaging()); allowance.OpenTime <= now {
				l.AddUsage(&l.GetStaging().Account, minFragmentSize, nil)
				blockSize += minFragmentSize
			}
			l.ChargeBlock(now, now, l.TakeUsages(), blockSize)
			totalSize += blockSize
		}
		maxSize := int(bytesPerSecond * (duration + 2*time.Second).Seconds())
		if refusedCount > 0 || totalSize > maxSize {
			t.Errorf("administrator's flood: %t: %d small writes were refused, and the log has %d bytes, expected "+
				"none and at most %d", isFloodOfAdministrator, refusedCount, totalSize, maxSize)
		}
	}
}
