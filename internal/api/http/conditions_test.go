package http

import (
	"fmt"
	"math"
	"testing"
	"time"

	"github.com/hulvane/epilog/internal/model/block/blocktest"
	"github.com/hulvane/epilog/internal/service/servicetest"
	"github.com/hulvane/epilog/internal/store"
)

func TestConditionalRetryGetsFirstResultAfterCompaction(t *testing.T) {
	options := servicetest.Options{Directory: t.TempDir(), Retention: 100 * time.Millisecond}
	startFixture := func(t *testing.T) *fixture {
		node := servicetest.Start(t, options)
		return &fixture{Node: node, t: t, handler: New(Config{Service: node.Service})}
	}
	buildRequest := func(id, value string) string {
		return fmt.Sprintf(`POST /v1/txn {"request_id":%q,"conditions":[{"prefix":"p/","unchanged_since":2}],`+
			`"ops":[{"op":"put","key":"p/1","value":%q}]}`, id, value)
	}
	// A restart drops the past states that the store keeps for recent readers.
	t.Run("before the restart", func(t *testing.T) {
		f := startFixture(t)
		f.CommitOps(blocktest.Put("p/1", "old"))
		f.expectResponse(admin, buildRequest("first", "new"), 200, `{"index":3}`)
		f.WaitUntil("the log is trimmed", func() bool {
			f.CommitOps(blocktest.Put("other", "1"))
			_, err := f.Store.Watch(store.WatchOptions{FromIndex: 4})
			return err != nil
		})
	})
	f := startFixture(t)
	f.WaitUntil("the node leads", f.IsLeading)
	f.expectResponse(admin, buildRequest("first", "new"), 200, `{"index":3}`)
	f.expectResponse(admin, buildRequest("first", "different"), 400, "invalid_request")
	f.expectResponse(admin, buildRequest("second", "different"), 410, "compacted")
	f.expectResponse(admin, "GET /v1/kv/p/1", 200, "new")
}

func TestUnchangedSinceFutureIndexIsRefused(t *testing.T) {
	f := newFixture(t)
	index := f.CommitOps(blocktest.Put("p/1", "old"))
	const format = `POST /v1/txn {"conditions":[{"prefix":"p/","unchanged_since":%d,"key_count":1}],` +
		`"ops":[{"op":"delete","key":"p/1"}]}`
	for _, futureIndex := range []uint64{index + 1, math.MaxUint64} {
		f.expectResponse(admin, fmt.Sprintf(format, futureIndex), 400, "the newest index is 2")
	}
	f.expectResponse(admin, fmt.Sprintf(format, index), 200, `{"index":3}`)
}
