package node_test

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/hulvane/epilog/internal/base/testutil"
	"github.com/hulvane/epilog/internal/model/block"
	"github.com/hulvane/epilog/internal/model/peer"
	"github.com/hulvane/epilog/internal/model/system"
	"github.com/hulvane/epilog/internal/node"
	"github.com/hulvane/epilog/internal/store"
)

func TestUnreadableStateIsRedundantOnlyBesideCurrentVoters(t *testing.T) {
	c := startVoters(t)
	isRedundant := func(position block.Position) bool {
		return c.nodes[0].CheckRedundancy(t.Context(), position) == nil
	}
	testutil.WaitUntil(t, "the state is redundant", func() bool { return isRedundant(block.Origin) })
	for _, position := range []block.Position{{History: 1, Index: 1 << 60}, {History: 2}} {
		if isRedundant(position) {
			t.Errorf("a state at %+v is redundant, although no voter has reached it", position)
		}
	}
	c.nodes[0].RecordDivergence()
	if isRedundant(block.Origin) {
		t.Error("a diverged state is redundant")
	}
	c.stopNodes()
	c.configs = c.configs[1:2]
	c.startNodes(func(*node.Node) {})
	if isRedundant(block.Origin) {
		t.Error("the state is redundant without a majority")
	}
}

func TestReplicaSavesNoStateThatARestoreHasReplaced(t *testing.T) {
	restore := system.Restore{BackupIndex: 10, FirstIndex: 100}
	vouch := system.Restore{BackupIndex: 5, FirstIndex: 8, IsVouch: true}
	for _, test := range []struct {
		role     peer.Role
		index    uint64
		restores []system.Restore
		expected bool
	}{
		{peer.Replica, 0, []system.Restore{restore}, false},
		{peer.Replica, 8, []system.Restore{vouch, restore}, false},
		{peer.Replica, 0, []system.Restore{vouch, restore}, true},
		{peer.Replica, 0, nil, true},
		{peer.Voter, 0, []system.Restore{restore}, true},
	} {
		if actual := node.SavesWritesAfter(test.role, test.index, test.restores...); actual != test.expected {
			t.Errorf("savesWritesAfter = %t for %+v", actual, test)
		}
	}
}

func TestAlarmForARetainedStateAdvisesKeepingTheDataDirectory(t *testing.T) {
	c := startVoterCount(t, 1)
	voter := c.nodes[0]
	testutil.WaitUntil(t, "the first block", func() bool { return voter.GetStore().Head().Index > 0 })
	replaced := voter.GetStore().Acquire()
	voter.RecordDivergence()
	next, err := store.Open(store.Options{Directory: t.TempDir()})
	testutil.RequireNoError(t, err)
	defer next.Close()
	testutil.RequireNoError(t, os.Mkdir(filepath.Join(c.configs[0].DataDirectory, ".lost-writes-incomplete"), 0o700))
	err = voter.SaveRetainedState(replaced, next.Acquire())
	if err == nil || !strings.Contains(err.Error(), "keep the data directory") {
		t.Errorf("error = %v, expected the advice to keep the data directory", err)
	}
}
