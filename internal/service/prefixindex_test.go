package service_test

import (
	"testing"

	"github.com/hulvane/epilog/internal/base/testutil"
	"github.com/hulvane/epilog/internal/model/system"
	"github.com/hulvane/epilog/internal/service/servicetest"
)

func TestMaintenanceLetsALostNarrowingBeRepeated(t *testing.T) {
	node := servicetest.Start(t, servicetest.Options{})
	index := node.CommitOps(system.Sites.Put("shop", system.Site{Name: "shop", IsFollower: true}))
	for _, isEnabled := range []bool{true, false} {
		_, err := node.Service.SetMaintenance(t.Context(), node.Admin, "shop", isEnabled)
		testutil.RequireNoError(t, err)
	}
	view := node.Store.Acquire()
	defer view.Release()
	for replacedIndex, expected := range map[uint64]bool{index: true, index - 1: false} {
		lost := system.RevokedCredential{Name: "shop", Prefixes: []string{"routes/"}, ReplacedIndex: replacedIndex}
		if _, isNeeded, err := lost.BuildOp(view); err != nil || isNeeded != expected {
			t.Errorf("ReplacedIndex %d: isNeeded = %t (error %v), expected %t", replacedIndex, isNeeded, err, expected)
		}
	}
}
