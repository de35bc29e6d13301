package http

import (
	"testing"

	"github.com/hulvane/epilog/internal/base/timeslice"
	"github.com/hulvane/epilog/internal/base/timeslice/timeslicetest"
	"github.com/hulvane/epilog/internal/model/kv"
)

func TestLargeGetTakesATimeSlice(t *testing.T) {
	f := newFixture(t)
	f.CommitOps(kv.Op{Key: []byte("a"), Value: make([]byte, timeslice.LargeValueSize)})
	timeslicetest.RequireWaitForSlot(t, "serveGet", func() { f.expectResponse(admin, "GET /v1/kv/a", 200, "") })
}
