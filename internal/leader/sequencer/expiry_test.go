package sequencer

import (
	"bytes"
	"testing"
	"time"

	"github.com/hulvane/epilog/internal/leader/versions"
	"github.com/hulvane/epilog/internal/model/kv"
	"github.com/hulvane/epilog/internal/model/txn"
)

func buildExpiringPut(key string, ttl time.Duration) kv.Op {
	return kv.Op{Key: []byte(key), TTL: ttl}
}

func TestKeyThatTwoScansFoundIsDeletedOnce(t *testing.T) {
	h := newHarness(t)
	h.writeOps(buildExpiringPut("ban", time.Second))
	h.core.AddExpiries(CollectExpiries(h.state.Scan(kv.User, kv.Range{}), int64(h.now)))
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

func TestRenewalsOfOneKeyTakeBoundedMemory(t *testing.T) {
	const ttl, opsPerRequest = 30 * time.Second, 20
	h := newHarness(t)
	ops := make([]kv.Op, opsPerRequest)
	for i := range ops {
		ops[i] = buildExpiringPut(string(bytes.Repeat([]byte("k"), kv.MaxKeySize)), ttl)
	}
	for range 3 * minExpiryRescanSize / (opsPerRequest * kv.MaxKeySize) {
		h.expectCode(txn.Request{Ops: ops}, "")
	}
	h.runFor(time.Second)
	queuedSize := 0
	h.core.expiries.current.lists.Scan(func(list expiryList) bool {
		queuedSize += len(list.entries) * kv.MaxKeySize
		return true
	})
	if queuedSize > minExpiryRescanSize || h.core.expiries.replaced != nil {
		t.Errorf("the expiry queue holds %d bytes for one key, expected at most %d", queuedSize, minExpiryRescanSize)
	}
	h.runFor(ttl)
	if items := h.listItems(""); len(items) > 0 {
		t.Error("the key did not expire after its last renewal")
	}
}

// publishConcurrently keeps clientCount publications of one key in progress under app/ for duration. Each
// becomes a job. It returns the longest time between two replies.
func (h *harness) publishConcurrently(clientCount int, duration time.Duration) (maxGap time.Duration) {
	pending, lastReplyTime := make([]*Submission, clientCount), h.now
	for end := h.now + duration; h.now < end; h.runFor(time.Millisecond) {
		for i, submission := range pending {
			if submission != nil && !h.hasReply(submission) {
				continue
			}
			if err := h.replies[submission].Err; err != nil {
				h.Fatalf("a publication failed: %v", err)
			}
			pending[i], lastReplyTime = h.submitRequest(txn.Request{
				Publication: &txn.Publication{Prefix: []byte("app/")},
				Ops:         []kv.Op{{Key: []byte("app/edited")}, versions.BuildMarkOp([]byte("app/"))},
			}), h.now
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
