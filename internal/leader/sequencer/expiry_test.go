package sequencer

import (
	"bytes"
	"testing"
	"time"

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
