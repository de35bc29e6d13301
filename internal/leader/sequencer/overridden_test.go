package sequencer

import (
	"testing"

	"github.com/hulvane/epilog/internal/leader/versions"
	"github.com/hulvane/epilog/internal/model/block/blocktest"
	"github.com/hulvane/epilog/internal/model/errcode"
	"github.com/hulvane/epilog/internal/model/kv"
	"github.com/hulvane/epilog/internal/model/system"
	"github.com/hulvane/epilog/internal/model/txn"
)

// Watchers receive every operation of a transaction, so the rules must hold for each put.
func TestRulesRefuseAPutThatALaterOperationOverrides(t *testing.T) {
	buildGuard := func(guard system.Guard) kv.Op { return system.Guards.Put("app/", guard) }
	for name, test := range map[string]struct {
		policy     kv.Op
		key, value string
	}{
		"schema":        {buildGuard(system.Guard{Schema: `{"type": "integer"}`}), "app/a", "true"},
		"size":          {buildGuard(system.Guard{MaxValueSize: 1}), "app/a", "10"},
		"empty":         {buildGuard(system.Guard{NoEmptyValues: true}), "app/a", ""},
		"network keys":  {buildGuard(system.Guard{NetworkKeys: true}), "app/a", "1"},
		"host keys":     {buildGuard(system.Guard{HostKeys: true}), "app/Ads.Example", "1"},
		"prefix length": {buildGuard(system.Guard{MinPrefixLength: [2]int{8, 16}}), "app/0.0.0.0/0", "1"},
		"protect":       {buildGuard(system.Guard{Protect: []string{"192.0.2.1"}}), "app/192.0.2.0/24", "1"},
		"freeze":        {system.Freezes.Put("app/", system.Freeze{}), "app/a", "1"},
	} {
		t.Run(name, func(t *testing.T) {
			h := newHarness(t)
			prefix, invalid := []byte("app/"), blocktest.Put(test.key, test.value)
			index := h.writeOps(test.policy, versions.BuildMarkOp(prefix)).Index
			for _, later := range []kv.Op{
				blocktest.Put(test.key, "1"), {Kind: kv.Delete, Key: invalid.Key}, kv.DeletePrefix(kv.User, nil),
			} {
				ops := []kv.Op{invalid, later}
				h.expectCode(txn.Request{Ops: ops}, errcode.GuardFailed)
				h.expectCode(txn.Request{Ops: append(buildPuts("other/", 300, 1000), ops...)}, errcode.GuardFailed)
				h.expectCode(txn.Request{
					Conditions: []txn.Condition{txn.RequireModIndex(kv.User, []byte("absent"), 1)}, ElseOps: ops,
				}, errcode.GuardFailed)
			}
			ops := []kv.Op{invalid, {Kind: kv.Delete, Key: invalid.Key}}
			// A publication commits only its net effect, so no watcher receives the put.
			if h.expectCode(txn.Request{Ops: ops, Publication: &txn.Publication{Prefix: prefix}}, "").Index != index {
				t.Error("a publication without a net effect has committed its operations")
			}
			h.expectCode(txn.Request{Ops: ops, Override: true}, "")
			ops = []kv.Op{blocktest.Put("apq", test.value), blocktest.Put("apq", "1"), kv.DeletePrefix(kv.User, prefix)}
			h.expectCode(txn.Request{Ops: ops}, "")
		})
	}
}
