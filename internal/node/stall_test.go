package node_test

import (
	"log/slog"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/hulvane/epilog/internal/base/testutil"
	"github.com/hulvane/epilog/internal/model/block/blocktest"
	"github.com/hulvane/epilog/internal/node"
	"github.com/hulvane/epilog/internal/service/apitypes"
)

type writeHook func()

func (hook writeHook) Write(data []byte) (int, error) {
	hook()
	return len(data), nil
}

func TestLeaderWhoseSequencerHangsIsReplacedAndReported(t *testing.T) {
	c, resumed := startVoters(t), make(chan struct{})
	resume := sync.OnceFunc(func() { close(resumed) })
	defer resume()
	c.commitOp(blocktest.Put("key", "before"))
	c.stopNodes()
	var hung atomic.Pointer[node.Node]
	c.startNodes(func(prepared *node.Node) {
		// The first leader warns that its clock is ahead, and that write blocks.
		prepared.ReportWallTime(time.Now().Add(-time.Hour))
		prepared.SetSequencerLoopLogger(slog.New(slog.NewTextHandler(writeHook(func() {
			if hung.CompareAndSwap(nil, prepared) {
				<-resumed
			}
		}), nil)))
	})
	testutil.WaitUntil(t, "another voter sequences", func() bool {
		return hung.Load() != nil && slices.ContainsFunc(c.nodes, func(other *node.Node) bool {
			return other != hung.Load() && other.IsSequencing()
		})
	})
	c.commitOp(blocktest.Put("key", "after"))
	hasAlarm := func() bool { return slices.Contains(hung.Load().Status().Alarms, apitypes.AlarmSequencerStalled) }
	testutil.WaitUntil(t, "the hung voter has an alarm", hasAlarm)
	if count := hung.Load().CountSamplesUntilExit(true, 100); count < 100 {
		t.Errorf("one of three voters exits after %d samples, expected it to keep serving", count)
	}
	resume()
	testutil.WaitUntil(t, "the alarm ends", func() bool { return !hasAlarm() })
}

func TestOnlyVoterExitsIfItsSequencerHangs(t *testing.T) {
	c, resumed := startVoterCount(t, 1), make(chan struct{})
	defer close(resumed)
	c.commitOp(blocktest.Put("key", "before"))
	voter := c.nodes[0]
	if count := voter.CountSamplesUntilExit(false, 100); count < 100 {
		t.Errorf("a healthy voter exits after %d samples", count)
	}
	testutil.WaitUntil(t, "the voter would exit", func() bool { return voter.CountSamplesUntilExit(true, 100) == 60 })
	voter.StallDiskReport(resumed)
	if count := voter.CountSamplesUntilExit(true, 100); count < 100 {
		t.Errorf("a voter whose disk stalls exits after %d samples", count)
	}
}

func TestStatusAndMetricsLeaveAStalledDiskAlone(t *testing.T) {
	c, resumed := startVoterCount(t, 1), make(chan struct{})
	defer close(resumed)
	c.commitOp(blocktest.Put("key", "before"))
	voter := c.nodes[0]
	voter.Status()
	voter.StallDiskReport(resumed)
	first, firstStats := voter.Status(), voter.Stats()
	c.commitOp(blocktest.Put("key", "after"))
	testutil.WaitUntil(t, "the status has the index", func() bool {
		return voter.Status().AppliedIndex > first.AppliedIndex
	})
	if disk := voter.Status().Disk; disk != first.Disk || disk.UsedBytes == 0 ||
		voter.Stats().Store != firstStats.Store {
		t.Errorf("disk = %+v, expected the last report %+v, also in the metrics", disk, first.Disk)
	}
}
