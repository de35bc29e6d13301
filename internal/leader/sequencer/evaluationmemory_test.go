package sequencer

import (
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
