package node_test

import (
	"slices"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/hulvane/epilog/internal/base/testutil"
	"github.com/hulvane/epilog/internal/model/block/blocktest"
	"github.com/hulvane/epilog/internal/model/system"
	"github.com/hulvane/epilog/internal/node"
	"github.com/hulvane/epilog/internal/service/apitypes"
)

func TestLeaderWhoseSequencerHangsIsReplacedAndReported(t *testing.T) {
	c, resumed := startVoters(t), make(chan struct{})
	resume := sync.OnceFunc(func() { close(resumed) })
	defer resume()
	c.commitOp(system.Sites.Put("site", system.Site{Name: "site", Address: c.configs[0].Address}))
	c.stopNodes()
	var hung atomic.Pointer[node.Node]
	c.startNodes(func(prepared *node.Node) {
		prepared.InterceptPacing(func() {
			if hung.CompareAndSwap(nil, prepared) {
				<-resumed
			}
		})
	})
	testutil.WaitUntil(t, "another voter sequences", func() bool {
		return hung.Load() != nil && slices.ContainsFunc(c.nodes, func(other *node.Node) bool {
			return other != hung.Load() && other.IsSequencing()
		})
	})
	c.commitOp(blocktest.Put("key", "after"))
	hasAlarm := func() bool { return slices.Contains(hung.Load().Status().Alarms, apitypes.AlarmSequencerStalled) }
	testutil.WaitUntil(t, "the hung voter has an alarm", hasAlarm)
	resume()
	testutil.WaitUntil(t, "the alarm ends", func() bool { return !hasAlarm() })
}
