package node_test

import (
	"bytes"
	"errors"
	"io"
	"log/slog"
	"os"
	"slices"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/hulvane/epilog/internal/base/testutil"
	"github.com/hulvane/epilog/internal/model/block/blocktest"
	"github.com/hulvane/epilog/internal/node"
)

// logTrigger calls onMatch before the logger returns from a line with text.
type logTrigger struct {
	text    string
	onMatch func()
}

func (l logTrigger) Write(line []byte) (int, error) {
	if bytes.Contains(line, []byte(l.text)) {
		l.onMatch()
	}
	return len(line), nil
}

func requireKey(t *testing.T, holder *node.Node, key string) {
	t.Helper()
	view := holder.GetStore().Acquire()
	defer view.Release()
	if _, _, found := view.Get([]byte(key)); !found {
		t.Errorf("the new history lacks the key %q", key)
	}
}

func TestWritesContinueAfterTheLeaderOfABranchIsLost(t *testing.T) {
	c := startVoters(t)
	c.commitOp(blocktest.Put("kept", "value"))
	c.stopNodes()
	var isLeaderLost atomic.Bool
	opened := make([]*node.Node, len(c.configs))
	for i, config := range c.configs {
		testutil.RequireNoError(t, node.Vouch(config))
		trigger := logTrigger{`reason="a new history has started"`, func() {
			if !isLeaderLost.Swap(true) {
				opened[i].IsolateEndpoints()
			}
		}}
		c.configs[i].Logger = slog.New(slog.NewTextHandler(io.MultiWriter(t.Output(), trigger), nil))
	}
	c.startNodes(func(started *node.Node) { opened[len(c.nodes)] = started })
	requireKey(t, c.commitOp(blocktest.Put("key", "after")), "kept")
	if !isLeaderLost.Load() {
		t.Error("no leader has started a history")
	}
}

func TestVouchWaitsForCopiesAndTakesWritesThatReturnMeanwhile(t *testing.T) {
	c := startVotersAndSites(t, 3, 1)
	c.commitOp(blocktest.Put("key", "before"))
	c.stopNodes()
	voterConfigs := slices.Clone(c.configs[:3])
	for i, config := range voterConfigs {
		voterConfigs[i].DataDirectory = t.TempDir()
		testutil.RequireNoError(t, os.CopyFS(voterConfigs[i].DataDirectory, os.DirFS(config.DataDirectory)))
	}
	c.startNodes(func(*node.Node) {})
	expected := c.commitOp(blocktest.Put("newer", "value")).GetStore().Head()
	hasWrite := func(holder *node.Node) bool { return holder.GetStore().Head().Compare(expected) >= 0 }
	testutil.WaitUntil(t, "the site has the write", func() bool { return hasWrite(c.nodes[3]) })
	c.stopNodes()
	site := &voterCluster{t: t, configs: c.configs[3:]}
	c.configs = voterConfigs
	for _, config := range c.configs {
		testutil.RequireNoError(t, node.Vouch(config))
	}

	c.startNodes(func(opened *node.Node) { opened.FailBranchRequests(errors.New("the disk is full")) })
	var leader *node.Node
	testutil.WaitUntil(t, "the leader names the failure", func() bool {
		return slices.ContainsFunc(c.nodes, func(voter *node.Node) bool {
			leader = voter
			return strings.Contains(strings.Join(voter.Status().Alarms, "\n"), "the disk is full")
		})
	})
	if history := leader.GetStore().Head().History; history != expected.History {
		t.Fatalf("history = %d without a copy, expected %d", history, expected.History)
	}
	site.startNodes(func(*node.Node) {})
	testutil.WaitUntil(t, "the leader has the write", func() bool { return hasWrite(leader) })
	for _, voter := range c.nodes {
		voter.FailBranchRequests(nil)
	}
	requireKey(t, c.commitOp(blocktest.Put("key", "after")), "newer")
}
