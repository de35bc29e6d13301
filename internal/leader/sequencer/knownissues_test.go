package sequencer

import (
	"fmt"
	"testing"
	"time"

	"github.com/hulvane/epilog/internal/base/testutil"
	"github.com/hulvane/epilog/internal/model/txn"
)

func TestVersionedBatchesDoNotStarveAfterARuleSet(t *testing.T) {
	t.Parallel()
	const batchSize, writerCount, maxLatency = 100, 4, time.Second
	const roundDuration = writerCount * batchSize * time.Second / 3000
	ops := buildOrdinaryPuts("set/", 3000)
	site := startVersionedSite(t, ops)
	site.submitRequest(txn.Request{Ops: buildOrdinaryPuts("other/", 9500)})
	submittedAt := map[*Submission]time.Duration{}
	var latency time.Duration
	for i := range 200 {
		submittedAt[site.submitRequest(txn.Request{Ops: ops[i*batchSize%len(ops):][:batchSize]})] = site.now
		if (i+1)%writerCount != 0 {
			continue
		}
		for end := site.now + roundDuration; site.now < end; site.reportProgress() {
			site.runFor(time.Millisecond)
		}
		for batch, start := range submittedAt {
			if !site.hasReply(batch) || site.replies[batch].Err != nil {
				latency = max(latency, site.now-start)
			}
		}
	}
	testutil.ExpectFailure(t, "A large transaction can make batches on a versioned prefix time out", func() error {
		if latency > maxLatency {
			return fmt.Errorf("a batch was uncommitted after %v, expected at most %v", latency, maxLatency)
		}
		return nil
	})
}
