package sequencer

import (
	"fmt"
	"testing"
	"time"

	"github.com/hulvane/epilog/internal/leader/versions"
	"github.com/hulvane/epilog/internal/model/block/blocktest"
	"github.com/hulvane/epilog/internal/model/errcode"
	"github.com/hulvane/epilog/internal/model/kv"
	"github.com/hulvane/epilog/internal/model/system"
	"github.com/hulvane/epilog/internal/model/txn"
)

func TestPercentageGuardScansTemporaryKeysOnlyOnce(t *testing.T) {
	const temporaryCount, permanentCount = 3000, 30
	for name, getPermanentKey := range map[string]func(number int) string{
		"after the temporary keys": func(number int) string { return fmt.Sprintf("app/net/%02d", number) },
		"among them":               func(number int) string { return fmt.Sprintf("app/ip/%03d99/net", number) },
	} {
		t.Run(name, func(t *testing.T) {
			h, temporary := newHarness(t), buildPuts("app/ip/", temporaryCount, 1)
			var permanent, deletes []kv.Op
			for number := range permanentCount {
				put := blocktest.Put(getPermanentKey(number), "1")
				permanent, deletes = append(permanent, put), append(deletes, kv.Op{Kind: kv.Delete, Key: put.Key})
			}
			for i := range temporary {
				temporary[i].TTL = time.Hour
			}
			h.expectCode(buildPublication(txn.Publication{}, permanent...), "")
			h.writeOps(temporary...)
			h.writeOps(system.Guards.Put("app/", system.Guard{MaxAddPercent: new(4)}))
			jobCount := h.core.jobs.addedCount
			for number := range 5 {
				h.writeOps(blocktest.Put(fmt.Sprint("app/z", number), "1"))
				h.writeOps(versions.BuildMarkOp(fmt.Append(nil, "other/", number))) // The leader reloads the rules.
			}
			if addedCount := h.core.jobs.addedCount - jobCount; addedCount != 1 {
				t.Errorf("%d of 5 puts became jobs, expected 1", addedCount)
			}

			h.writeOps(deletes[:11]...) // 24 permanent keys remain, and 1 is over 4% of those.
			h.expectCode(txn.Request{Ops: []kv.Op{blocktest.Put("app/refused", "1")}}, errcode.GuardFailed)
		})
	}
}

func TestPercentageGuardRepeatsARefusalWithoutALock(t *testing.T) {
	h := newHarness(t)
	h.writeOps(buildPuts("app/", 2*maxInlineStepCount, 1)...)
	h.writeOps(system.Guards.Put("app/", system.Guard{MaxAddPercent: new(0), MaxChangePercent: new(1)}))
	refused := []kv.Op{blocktest.Put("app/new", "1")}
	// One percent of more keys than an inline evaluation reads.
	changeCount := maxInlineStepCount/100 + 1
	for i, step := range []struct {
		ops          []kv.Op
		expectedCode errcode.Code
		expectsLock  bool
	}{
		{refused, errcode.GuardFailed, true},
		{refused, errcode.GuardFailed, false},
		{refused, errcode.GuardFailed, false},
		{buildPuts("app/", changeCount, 2), "", false},
		{buildPuts("app/", changeCount, 3), "", true},
	} {
		submission := h.submitRequest(txn.Request{Ops: step.ops})
		if isLocked := h.core.jobs.findKeyLockHolder([]byte("app/other")) != nil; isLocked != step.expectsLock {
			t.Errorf("step %d: app/other is locked = %v, expected %v", i, isLocked, step.expectsLock)
		}
		if err := h.awaitReply(submission).Err; errcode.Of(err) != step.expectedCode {
			t.Errorf("step %d: error = %v, expected code %q", i, err, step.expectedCode)
		}
	}
}
