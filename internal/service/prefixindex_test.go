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

func TestOnlyAStatementOfPrefixesEndsTheRepetitionOfALostNarrowing(t *testing.T) {
	node := servicetest.Start(t, servicetest.Options{})
	site := system.Site{Name: "shop", IsFollower: true, Prefixes: []string{"limits/", "routes/"}}
	addSite := func(site system.Site) uint64 {
		index, err := node.Service.AddSites(t.Context(), node.Admin, []system.Site{site})
		testutil.RequireNoError(t, err)
		return index
	}
	lost := system.RevokedCredential{Name: "shop", Prefixes: []string{"routes/"}, ReplacedIndex: addSite(site)}
	expectRepetition := func(step string, expected bool) {
		view := node.Store.Acquire()
		defer view.Release()
		if _, isNeeded, err := lost.BuildOp(view); err != nil || isNeeded != expected {
			t.Errorf("after %s: isNeeded = %t (error %v), expected %t", step, isNeeded, err, expected)
		}
	}
	addSite(site)
	expectRepetition("an unchanged addition before the vouch", true)
	vouch := system.Restore{BackupIndex: lost.ReplacedIndex, FirstIndex: lost.ReplacedIndex + 1, IsVouch: true}
	node.CommitOps(system.PutRestore(1, vouch))

	_, err := node.Service.LabelSite(t.Context(), node.Admin, "shop", map[string]string{"ring": "canary"})
	testutil.RequireNoError(t, err)
	expectRepetition("a label", true)
	addSite(system.Site{Name: "shop", IsFollower: true, Labels: map[string]string{"ring": "stable"}})
	expectRepetition("an addition without prefixes", true)

	index := addSite(site)
	expectRepetition("an addition with the stored prefixes", false)
	if repeatedIndex := addSite(site); repeatedIndex != index {
		t.Errorf("index of a repeated addition = %d, expected %d", repeatedIndex, index)
	}
}
