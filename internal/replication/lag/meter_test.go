package lag

import (
	"testing"
	"time"
)

func TestReplicaCountsWhileOnlyPartsOfBlocksArrive(t *testing.T) {
	for _, receivesShards := range []bool{true, false} {
		var m meter
		var progress Progress
		for now := time.Duration(0); now < 4*time.Second; now += SampleInterval {
			if now < 2*time.Second {
				progress = buildProgress(now, 0)
			} else if receivesShards {
				progress.ShardCount++
			}
			m.addSample(now, progress)
		}
		if m.isKeepingUp != receivesShards {
			t.Errorf("isKeepingUp = %t after 2 s without a block, expected %t", m.isKeepingUp, receivesShards)
		}
	}
}
