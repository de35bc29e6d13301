package sequencer

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/hulvane/epilog/internal/leader/versions"
	"github.com/hulvane/epilog/internal/model/kv"
	"github.com/hulvane/epilog/internal/model/txn"
)

func TestRollbackRestoresALeasedKeyOnlyIfAVersionRemovedIt(t *testing.T) {
	for _, isMarked := range []bool{false, true} {
		h := newHarness(t)
		h.expectCode(buildLeaseRequest("", 1, time.Hour), "")
		h.writeOps(attachOps(1, parsePuts("backend=up lock=held")...)...)
		index := h.writeOps(parsePuts("weight=good")...).Index
		if isMarked {
			index = h.writeOps(versions.BuildMarkOp([]byte("app/"))).Index
		}
		rollback := buildRollback(fmt.Sprint(index), false)
		if !isMarked {
			rollback.Publication.Intent.PastState = &txn.PastState{
				Items: slices.Collect(versions.ScanPastItems(h.state, kv.Range{}, new(error))),
			}
		}
		h.writeOps(kv.Op{Kind: kv.Delete, Key: []byte("app/lock")})
		h.expectCode(buildConfirmedApply(parsePuts("weight=bad")...), "")
		h.requireSite("", "weight=bad")
		h.expectCode(encodeAndDecode(t, rollback), "")
		h.requireSite("", "backend=up weight=good")
	}
}
