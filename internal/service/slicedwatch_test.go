package service_test

import (
	"testing"

	"github.com/hulvane/epilog/internal/base/testutil"
	"github.com/hulvane/epilog/internal/base/timeslice/timeslicetest"
	"github.com/hulvane/epilog/internal/model/block/blocktest"
	"github.com/hulvane/epilog/internal/service"
	"github.com/hulvane/epilog/internal/service/servicetest"
)

func TestOneOfManyLiveWatchesTakesATimeSlice(t *testing.T) {
	const watchCount, commitCount = 100, 16
	node := servicetest.Start(t, servicetest.Options{})
	var last *service.Watch
	for range watchCount {
		opened, err := node.Service.OpenWatch(t.Context(), node.Admin, service.WatchOptions{}, &service.ReadOptions{})
		testutil.RequireNoError(t, err)
		defer opened.Close()
		last = opened
	}
	timeslicetest.RequireWaitForSlot(t, "(*Watch).Next", func() {
		for range commitCount {
			node.CommitOps(blocktest.Put("a", "1"))
		}
		if _, err := last.Next(t.Context()); err != nil {
			t.Error(err)
		}
	})
}
