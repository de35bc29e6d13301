package sequencer

import (
	"bytes"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/hulvane/epilog/internal/model/kv"
	"github.com/hulvane/epilog/internal/model/txn"
)

func buildPreviousRollback() txn.Request {
	return buildPublication(txn.Publication{Intent: &txn.Intent{Target: txn.PreviousVersion}})
}

func TestRollbackOmitsAKeyThatExpiresDuringItsStaging(t *testing.T) {
	const firstDeadline = 5 * time.Second
	for name, test := range map[string]struct {
		keyCount         int
		deadlineInterval time.Duration
		hasConflicts     bool
	}{
		"one key":               {1, 0, false},
		"one deadline":          {2 * maxLockedExpiryCount, 0, false},
		"deadlines in a stream": {2 * maxLockedExpiryCount, 100 * time.Microsecond, true},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			h, puts := newHarness(t), buildPuts("app/", 20, 74_000)
			for i := range test.keyCount {
				deadline := firstDeadline + time.Duration(i)*test.deadlineInterval
				puts = append(puts, kv.Op{Key: fmt.Appendf(nil, "app/feed/%d", i), ExpiresAt: int64(deadline)})
			}
			h.expectCode(buildPublication(txn.Publication{}, puts...), "")
			h.expectCode(buildPublication(txn.Publication{}, buildPuts("app/", 20, 1)...), "")
			h.runFor(firstDeadline - h.now - 20*time.Millisecond)
			rollback := h.submitRequest(buildPreviousRollback())
			for ; len(h.core.jobs.list) > 0; h.runFor(time.Millisecond) {
				h.applyBlocks(h.proposed...)
				h.isStalled, h.proposed = true, nil
				if test.hasConflicts && h.now%(20*time.Millisecond) == 0 {
					h.submitRequest(txn.Request{Ops: []kv.Op{buildExpiringPut("app/block", time.Hour)}})
				}
			}
			commitTime, feedKeys := h.core.time.Wall, kv.PrefixRange([]byte("app/feed/"))
			sequencedItems := slices.Collect(h.core.state.Scan(kv.User, feedKeys))
			h.core.sealBlock()
			h.applyBlocks(append(h.proposed, h.core.effects.Blocks...)...)
			h.isStalled, h.proposed, h.core.effects.Blocks = false, nil, nil

			isOmitted := func(op kv.Op) bool { return op.ExpiresAt <= commitTime }
			expectedCount, items := len(slices.DeleteFunc(puts, isOmitted)), h.listItems("app/feed/")
			if len(items) != expectedCount || expectedCount == test.keyCount {
				t.Errorf("%d of %d keys are restored, expected %d", len(items), test.keyCount, expectedCount)
			}
			isSameKey := func(a, b kv.Item) bool { return bytes.Equal(a.Key, b.Key) }
			if !slices.EqualFunc(items, sequencedItems, isSameKey) {
				t.Errorf("the leader sequenced %d keys, but the log has %d", len(sequencedItems), len(items))
			}
			if reply := h.awaitReply(rollback); reply.Err != nil {
				t.Fatal(reply.Err)
			}
			for _, logged := range h.log {
				if body, err := logged.DecodeBody(); err != nil || len(body.AbortedStagings) > 0 {
					t.Fatalf("block %d aborts a staging, error = %v", logged.Sequence, err)
				}
			}
		})
	}
}

func TestRollbackOmitsAKeyThatExpiresBeforeItIsSequenced(t *testing.T) {
	for clockStep, expectedCount := range map[time.Duration]int{0: 0, time.Minute: 1} {
		h := newHarness(t)
		h.expectCode(buildPublication(txn.Publication{}, buildExpiringPut("app/feed", time.Second)), "")
		h.expectCode(buildPublication(txn.Publication{}), "")
		rollback, err := Prepare(new(buildPreviousRollback()), h.getTime())
		if err != nil {
			t.Fatal(err)
		}
		if clockStep == 0 {
			h.runFor(time.Second)
		}
		h.wallOffset = clockStep
		h.core.SetTime(h.now, h.getTime())
		h.core.Submit(rollback)
		if items := slices.Collect(h.core.state.Scan(kv.User, kv.Range{})); len(items) != expectedCount {
			t.Errorf("clock step of %v: keys = %+v, expected %d", clockStep, items, expectedCount)
		}
	}
}

func TestRollbackOfExpiringKeysCommitsBesideAWriter(t *testing.T) {
	const deadline, keyCount = 5 * time.Second, 3 * maxLockedExpiryCount
	for name, leadTime := range map[string]time.Duration{
		"deadline in the first staging":  20 * time.Millisecond,
		"deadline in the second staging": 250 * time.Millisecond,
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			h, puts := newHarness(t), buildPuts("app/feed/", keyCount, 40)
			for i := range puts {
				puts[i].ExpiresAt = int64(deadline)
			}
			h.expectCode(buildPublication(txn.Publication{}, append(buildPuts("app/", 1, 2), puts...)...), "")
			h.expectCode(buildPublication(txn.Publication{}, buildPuts("app/", 1, 1)...), "")
			h.runFor(deadline - h.now - leadTime)
			rollback, putCount := h.submitRequest(buildPreviousRollback()), 0
			for ; len(h.core.jobs.list) > 0; putCount++ {
				if h.now > deadline+3*time.Second {
					t.Fatalf("the rollback is still running %v after the deadline", h.now-deadline)
				}
				h.submitRequest(txn.Request{Ops: []kv.Op{buildExpiringPut(string(puts[putCount].Key), time.Hour)}})
				h.runFor(20 * time.Millisecond)
			}
			if reply := h.awaitReply(rollback); reply.Err != nil {
				t.Fatal(reply.Err)
			}
			h.runFor(time.Second)
			if items := h.listItems("app/feed/"); len(items) != putCount {
				t.Errorf("%d keys remain, expected the writer's %d", len(items), putCount)
			}
			for _, transaction := range h.transactions {
				if transaction.Author == ExpiryAuthor {
					t.Fatalf("a key was restored, and expired at index %d", transaction.Index)
				}
			}
		})
	}
}

func TestPreviousUndoesAConditionalPublicationThatChangesATTLSlightly(t *testing.T) {
	h := newHarness(t)
	indexes := []uint64{h.expectCode(buildPublication(txn.Publication{}, buildPuts("app/", 1, 1)...), "").Index}
	for i, ttl := range []time.Duration{200 * time.Hour, 201 * time.Hour} {
		request := buildPublication(txn.Publication{NotPublishedSince: indexes[i]}, buildExpiringPut("app/a", ttl))
		request.Publication.IsComplete, request.Ops = false, request.Ops[1:]
		indexes = append(indexes, h.expectCode(request, "").Index)
	}
	h.expectCode(buildPreviousRollback(), "")
	if count := len(h.listItems("app/")); count != 2 {
		t.Errorf("key count = %d, expected the 2 keys at index %d", count, indexes[1])
	}
}

func TestRollbackDoesNotCountAKeyThatExpiresBeforeItIsSequenced(t *testing.T) {
	h, permanent := newHarness(t), kv.Op{Key: []byte("app/permanent")}
	h.expectCode(buildPublication(txn.Publication{}, buildExpiringPut("app/feed", time.Second), permanent), "")
	h.expectCode(buildPublication(txn.Publication{}, permanent), "")
	rollback, err := Prepare(new(buildPreviousRollback()), h.getTime())
	if err != nil {
		t.Fatal(err)
	}
	h.runFor(time.Second)
	h.core.Submit(rollback)
	reply := h.awaitReply(rollback)
	if reply.Err != nil {
		t.Fatal(reply.Err)
	}
	h.requireAppKeys("app/permanent")
	if summary := reply.Result.Outcome.Summary; summary.Added != 0 || summary.Unchanged != 1 {
		t.Errorf("summary = %+v, expected only one unchanged key", summary)
	}
}
