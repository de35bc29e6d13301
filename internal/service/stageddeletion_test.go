package service_test

import (
	"testing"

	"github.com/hulvane/epilog/internal/base/testutil"
	"github.com/hulvane/epilog/internal/model/block/blocktest"
	"github.com/hulvane/epilog/internal/model/kv"
	"github.com/hulvane/epilog/internal/service"
	"github.com/hulvane/epilog/internal/service/servicetest"
	"github.com/hulvane/epilog/internal/store/watch"
)

func TestWatchOfTheBaseGetsNoDeletionOfAKeyThatOnlyARolloutHas(t *testing.T) {
	node := servicetest.Start(t, servicetest.Options{})
	node.StartRollout("block/", blocktest.Put("block/a", "1"))
	opened, err := node.Service.OpenWatch(t.Context(), service.LocalReader, service.WatchOptions{},
		&service.ReadOptions{})
	testutil.RequireNoError(t, err)
	defer opened.Close()
	node.CommitOps(kv.Op{Kind: kv.Delete, Key: []byte("block/a")}, blocktest.Put("other", "1"))
	var keys []string
	for len(keys) == 0 {
		events, err := opened.Next(t.Context())
		testutil.RequireNoError(t, err)
		for _, event := range events {
			testutil.RequireNoError(t, event.VisitEffectiveOps(t.Context(), func(op *kv.Op, _ watch.ValueParts) bool {
				keys = append(keys, string(op.Key))
				return true
			}))
		}
	}
	if len(keys) != 1 {
		t.Errorf("the watch gets operations on %q, expected only the put of other", keys)
	}
}
