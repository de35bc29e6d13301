package server

import (
	"runtime"
	"runtime/debug"
	"runtime/metrics"
	"testing"
	"time"

	"github.com/hulvane/epilog/internal/base/testutil"
	"github.com/hulvane/epilog/internal/model/peer"
)

func TestLimitGarbageFollowsLiveHeap(t *testing.T) {
	t.Setenv("GOGC", "")
	defer debug.SetGCPercent(debug.SetGCPercent(defaultGCPercent))
	waitForPercent := func(expected uint64) {
		t.Helper()
		percent := []metrics.Sample{{Name: "/gc/gogc:percent"}}
		for range 1000 {
			runtime.GC()
			metrics.Read(percent)
			if percent[0].Value.Uint64() == expected {
				return
			}
			time.Sleep(10 * time.Millisecond)
		}
		t.Fatalf("GC percent = %d, expected %d", percent[0].Value.Uint64(), expected)
	}
	limitGarbage(t.Context(), peer.Voter)
	request := make([]byte, 5*maxGarbageSize)
	waitForPercent(minGCPercent)
	runtime.KeepAlive(request)
	waitForPercent(defaultGCPercent)
}

func TestVoterWithManyPointersCollectsFarBelowItsHeapGoal(t *testing.T) {
	t.Setenv("GOGC", "")
	defer debug.SetGCPercent(debug.SetGCPercent(defaultGCPercent))
	const listSize = 2 * maxAssistedScanSize
	list := make([]*byte, listSize/8)
	defer runtime.KeepAlive(list)
	runtime.GC()
	limitGarbage(t.Context(), peer.Voter)
	start, goal := sampleHeap(), []metrics.Sample{{Name: "/gc/heap/goal:bytes"}}
	metrics.Read(goal)
	// Without headroom, the goal would be twice the live size.
	if expected := 2*start.liveSize + listSize; goal[0].Value.Uint64() < expected {
		t.Errorf("heap goal = %d, expected at least %d", goal[0].Value.Uint64(), expected)
	}
	runtime.KeepAlive(make([]byte, start.liveSize))
	// The runtime starts no cycle of its own this far below the goal, except once in two minutes.
	testutil.WaitUntil(t, "a cycle ends", func() bool { return sampleHeap().cycleCount > start.cycleCount })
}
