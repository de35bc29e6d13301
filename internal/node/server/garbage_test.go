package server

import (
	"runtime"
	"runtime/debug"
	"runtime/metrics"
	"testing"
	"time"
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
	limitGarbage(t.Context())
	request := make([]byte, 5*maxGarbageSize)
	waitForPercent(minGCPercent)
	runtime.KeepAlive(request)
	waitForPercent(defaultGCPercent)
}
