package sequencer

import (
	"fmt"
	"testing"
	"time"

	"github.com/hulvane/epilog/internal/base/testutil"
	"github.com/hulvane/epilog/internal/leader/versions"
	"github.com/hulvane/epilog/internal/model/kv"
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

func TestRollbackOmitsAKeyThatExpiresDuringItsStaging(t *testing.T) {
	h := newHarness(t)
	publish := func(request txn.Request) {
		request.Token = adminSecret
		h.expectCode(request, "")
	}
	publish(buildPublication(txn.Publication{},
		append(buildPuts("app/", 2000, 740), buildExpiringPut("app/block", 10*time.Second))...))
	deadline := time.Duration(h.listItems("app/block")[0].ExpiresAt)
	publish(buildPublication(txn.Publication{}, buildPuts("app/", 2000, 1)...))
	h.runFor(deadline - h.now - 20*time.Millisecond)
	prefix, intent := []byte("app/"), &txn.Intent{Target: txn.PreviousVersion}
	publish(txn.Request{
		Publication: &txn.Publication{Prefix: prefix, IsComplete: true, Intent: intent},
		Ops:         []kv.Op{kv.DeletePrefix(kv.User, prefix), versions.BuildMarkOp(prefix)},
	})
	if h.now <= deadline {
		t.Fatalf("the rollback committed at %v, expected after the deadline %v", h.now, deadline)
	}
	h.runFor(time.Second)
	testutil.ExpectFailure(t, "A large rollback can restore a key that has just expired", func() error {
		for _, transaction := range h.transactions {
			if transaction.Author == ExpiryAuthor {
				return fmt.Errorf("the key was restored, and expired at index %d", transaction.Index)
			}
		}
		return nil
	})
}
