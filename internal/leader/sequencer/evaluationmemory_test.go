package sequencer

import (
	"strconv"
	"testing"

	"github.com/hulvane/epilog/internal/model/errcode"
	"github.com/hulvane/epilog/internal/model/kv"
	"github.com/hulvane/epilog/internal/model/txn"
)

func TestLeaderRefusesASmallRequestThatDerivesMoreThanItsMemory(t *testing.T) {
	const keyCount, valueSize, setSize = 3000, 1000, 3000 * 1000
	for name, request := range map[string]txn.Request{
		"rollback":        buildRollback(txn.PreviousVersion, false),
		"empty apply":     buildConfirmedApply(),
		"prefix deletion": {Ops: []kv.Op{kv.DeletePrefix(kv.User, []byte("app/"))}},
		"replacement":     {Ops: buildReplacement("app/", buildPuts("app/", 1, 1)...)},
	} {
		t.Run(name, func(t *testing.T) {
			h := newHarnessWithLimit(t, 1<<30)
			h.expectCode(buildConfirmedApply(buildPuts("app/", keyCount, valueSize)...), "")
			h.expectCode(buildConfirmedApply(buildPuts("app/", keyCount, valueSize+1)...), "")
			h.core.settings.GetMemoryLimit = func() int64 { return setSize }
			h.expectCode(request, errcode.TooLarge)
			if count := len(h.listItems("app/")); count != keyCount {
				t.Fatalf("%d keys after the refusal, expected %d", count, keyCount)
			}
			h.core.settings.GetMemoryLimit = func() int64 { return 16 * setSize }
			h.expectCode(request, "")
			if size := h.core.derivedSize.Load(); size != 0 {
				t.Errorf("%d bytes stay reserved, expected 0", size)
			}
		})
	}
}

func TestLeaderCompletesAndRollsBackEachChangeThatItAccepts(t *testing.T) {
	const keyCount, valueSize, setSize = 600, 2000, 600 * 2000
	start := buildStart("", "site=site-1", buildPuts("app/", keyCount, 1)...)
	for name, request := range map[string]txn.Request{
		"truncating apply": buildConfirmedApply(buildPuts("app/", 1, 1)...),
		"prefix deletion":  {Ops: []kv.Op{kv.DeletePrefix(kv.User, []byte("app/"))}},
		"large additions":  {Ops: buildPuts("app/large/", 3, setSize/3)},
		"rollout":          start,
	} {
		t.Run(name, func(t *testing.T) {
			h := newHarnessWithLimit(t, 1<<30)
			index := h.expectCode(buildConfirmedApply(buildPuts("app/", keyCount, valueSize)...), "").Index
			memoryLimit := int64(setSize)
			h.core.settings.GetMemoryLimit = func() int64 { return memoryLimit }
			h.expectCode(request, errcode.TooLarge)
			reply := Reply{Err: errEvaluationMemoryFull}
			for reply.Err != nil {
				if memoryLimit += memoryLimit / 16; memoryLimit > 16*setSize {
					t.Fatalf("error at a limit of %d bytes = %v, expected none", memoryLimit, reply.Err)
				}
				reply = h.awaitReply(h.submitRequest(request))
			}
			if request.Overlay != nil {
				h.finishRollout(reply.Result.Index)
			}
			rollback := buildRollback(strconv.FormatUint(index, 10), false)
			h.expectCode(rollback, "")
			if items := h.listItems("app/"); len(items) != keyCount || len(items[0].Value) != valueSize {
				t.Errorf("%d keys after the rollback, expected %d of %d bytes", len(items), keyCount, valueSize)
			}
		})
	}
}
