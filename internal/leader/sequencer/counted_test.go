package sequencer

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/hulvane/epilog/internal/base/testutil"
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

func TestPercentageGuardRefusesWithoutALock(t *testing.T) {
	h := newHarness(t)
	h.writeOps(buildPuts("app/", maxInlineStepCount+1, 1)...)
	h.writeOps(system.Guards.Put("app/", system.Guard{MaxAddPercent: new(0)}))
	refused := h.submitRequest(txn.Request{Ops: []kv.Op{blocktest.Put("app/new", "1")}})
	testutil.ExpectFailure(t, "A percentage guard's refusal locks a large prefix", func() error {
		if h.core.jobs.findKeyLockHolder([]byte("app/other")) != nil {
			return errors.New("app/other is locked while a put of app/new is refused")
		}
		return nil
	})
	if err := h.awaitReply(refused).Err; errcode.Of(err) != errcode.GuardFailed {
		t.Errorf("error = %v, expected code %q", err, errcode.GuardFailed)
	}
}
