package catchup

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/hulvane/epilog/internal/peer"
)

func TestSlowSourceIsRelativeToReceiveRate(t *testing.T) {
	tests := []struct {
		name           string
		bytesPerSecond float64
		transferTime   time.Duration
		expectsSlow    bool
	}{
		{"fast receiver", 22e6, 3 * time.Second, true},
		{"CPU-bound receiver", 4e6, 5 * time.Second, false},
		{"every source is slow", 1e5, 9 * time.Second, true},
		{"nothing received", 0, 3 * time.Second, true},
	}
	for _, test := range tests {
		t.Run(test.name, func(t *testing.T) {
			core := NewCore(peer.Info{Name: "receiver", Role: peer.Replica}, 0, rand.New(rand.NewPCG(1, 1)))
			core.attempt = &attempt{responseSize: 1 << 20, meter: meter{bytesPerSecond: test.bytesPerSecond}}
			core.sources.addSource(0, nearTier, peer.Info{Name: "source", Role: peer.Replica})
			from := core.sources.findByName("source")
			core.startTransfer(0, &item{key: itemKey{kind: FetchLog}}, from.slot)
			core.scheduleTransfers(test.transferTime)
			if from.isSlow != test.expectsSlow {
				t.Errorf("isSlow is %v after %v, expected %v", from.isSlow, test.transferTime, test.expectsSlow)
			}
		})
	}
}
