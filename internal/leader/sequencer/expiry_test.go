package sequencer

import (
	"testing"
	"time"

	"github.com/hulvane/epilog/internal/leader/expiry"
	"github.com/hulvane/epilog/internal/model/kv"
	"github.com/hulvane/epilog/internal/model/txn"
)

func buildExpiringPut(key string, ttl time.Duration) kv.Op {
	return kv.Op{Key: []byte(key), TTL: ttl}
}

func TestKeyThatTwoScansFoundIsDeletedOnce(t *testing.T) {
	h := newHarness(t)
	h.writeOps(buildExpiringPut("ban", time.Second))
	h.core.expiries.AddList(expiry.CollectItems(h.state.Scan(kv.User, kv.Range{}), h.getTime()))
	h.runFor(2 * time.Second)
	deleteCount := 0
	for _, transaction := range h.transactions {
		if transaction.Author == ExpiryAuthor {
			deleteCount += len(transaction.Ops)
		}
	}
	if deleteCount != 1 {
		t.Errorf("the log has %d deletes of the expired key, expected 1", deleteCount)
	}
}

func TestPutWhoseDeadlineHasPassedEndsItsKey(t *testing.T) {
	expired := kv.Op{Key: []byte("app/key"), Value: []byte("new"), ExpiresAt: 1}
	permanent := kv.Op{Key: expired.Key, Value: []byte("old")}
	temporary := kv.Op{Key: expired.Key, Value: []byte("old"), TTL: time.Hour}
	replacement := []kv.Op{kv.ReplacePrefix([]byte("app/")), expired}
	large := append(buildPuts("bulk/", 2000, 100), expired)
	for name, test := range map[string]struct {
		stored  kv.Op
		request txn.Request
		isKept  bool
	}{
		"permanent key":             {permanent, txn.Request{Ops: []kv.Op{expired}}, false},
		"temporary key":             {temporary, txn.Request{Ops: []kv.Op{expired}}, false},
		"after a put":               {temporary, txn.Request{Ops: []kv.Op{permanent, expired}}, false},
		"before a put":              {temporary, txn.Request{Ops: []kv.Op{expired, permanent}}, true},
		"staged":                    {permanent, txn.Request{Ops: large}, false},
		"replacement":               {permanent, txn.Request{Ops: replacement}, false},
		"keep_permanent, permanent": {permanent, txn.Request{Ops: []kv.Op{expired}, KeepsPermanentKeys: true}, true},
		"keep_permanent, temporary": {temporary, txn.Request{Ops: []kv.Op{expired}, KeepsPermanentKeys: true}, false},
		"reported as skipped":       {temporary, txn.Request{Ops: []kv.Op{expired}, CountsSkipped: true}, true},
	} {
		h := newHarness(t)
		h.writeOps(test.stored)
		result := h.expectCode(test.request, "")
		if test.request.CountsSkipped && result.Outcome.SkippedExpired != 1 {
			t.Errorf("%s: outcome = %+v, expected 1 expired put", name, result.Outcome)
		}
		items := h.listItems("app/")
		if isKept := len(items) > 0; isKept != test.isKept || isKept && string(items[0].Value) != "old" {
			t.Errorf("%s: items = %+v, expected the old value to stay: %t", name, items, test.isKept)
		}
	}
}

// publishConcurrently keeps clientCount publications in progress under app/ for duration. Each
// becomes a job. It returns the longest time between two replies.
func (h *harness) publishConcurrently(clientCount int, duration time.Duration) (maxGap time.Duration) {
	puts := buildPuts("app/", maxInlineStepCount, 1)
	pending, lastReplyTime := make([]*Submission, clientCount), h.now
	for end := h.now + duration; h.now < end; h.runFor(time.Millisecond) {
		for i, submission := range pending {
			if submission != nil && !h.hasReply(submission) {
				continue
			}
			if err := h.replies[submission].Err; err != nil {
				h.Fatalf("a publication failed: %v", err)
			}
			pending[i], lastReplyTime = h.submitRequest(buildPublication(txn.Publication{}, puts...)), h.now
		}
		maxGap = max(maxGap, h.now-lastReplyTime)
	}
	return maxGap
}

func TestConsecutiveJobsAndExpiryTakeTurns(t *testing.T) {
	const ttl = 300 * time.Millisecond
	for _, expiringCount := range []int{1, 1500} {
		h := newHarness(t)
		h.expectCode(buildPublication(txn.Publication{}, buildPuts("app/", maxInlineStepCount, 1)...), "")
		expiring := buildPuts("app/temporary/", expiringCount, 1)
		for i := range expiring {
			expiring[i].TTL = ttl
		}
		startTime := h.now
		h.writeOps(expiring...)
		h.runFor(startTime + ttl - 10*time.Millisecond - h.now)
		jobCount := h.core.jobs.addedCount
		maxGap := h.publishConcurrently(4, 60*time.Millisecond)
		if h.core.jobs.addedCount == jobCount {
			t.Fatal("no publication became a job")
		}
		if count := len(h.listItems("app/temporary/")); count > 0 || maxGap > 40*time.Millisecond {
			t.Errorf("%d of %d keys outlived their ttl and the jobs paused for %v, expected 0 and at most 40ms",
				count, expiringCount, maxGap)
		}
	}
}
