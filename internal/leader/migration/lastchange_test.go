package migration_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/hulvane/epilog/internal/base/testutil"
	"github.com/hulvane/epilog/internal/leader/versions"
	"github.com/hulvane/epilog/internal/model/kv"
	"github.com/hulvane/epilog/internal/model/txn"
)

func TestTemporaryKeyIsNoChangeOfAMigratedRuleSet(t *testing.T) {
	t.Parallel()
	runForEachRelease(t, func(t *testing.T, release string) {
		h := newHarness(t, release)
		h.migrate()
		requireChangeIndex := func(expected uint64) {
			t.Helper()
			if actual, isCovered := versions.FindLastChangeIndex(h.state, []byte("feed/"), false); actual != expected {
				t.Fatalf("the last change is at index %d (covered: %t), expected %d", actual, isCovered, expected)
			}
		}
		before, _ := versions.FindLastChangeIndex(h.state, []byte("feed/"), false)
		for i := range 2 {
			temporary := kv.Op{Key: fmt.Appendf(nil, "feed/incident-%d", i), TTL: time.Hour}
			testutil.RequireNoError(t, h.submitRequest(txn.Request{Ops: []kv.Op{temporary}}).Err)
			requireChangeIndex(before)
		}
		edit := h.submitRequest(txn.Request{Ops: []kv.Op{{Key: []byte("feed/entry")}}})
		testutil.RequireNoError(t, edit.Err)
		requireChangeIndex(edit.Result.Index)
	})
}
