package sequencer

import (
	"testing"
	"time"

	"github.com/hulvane/epilog/internal/model/block"
	"github.com/hulvane/epilog/internal/model/block/blocktest"
	"github.com/hulvane/epilog/internal/model/errcode"
	"github.com/hulvane/epilog/internal/model/kv"
	"github.com/hulvane/epilog/internal/model/txn"
)

func TestEachTokenHasItsOwnRequestIDs(t *testing.T) {
	for name, valueSize := range map[string]int{"inline": 1, "staged": 2 * maxInlineSize} {
		t.Run(name, func(t *testing.T) {
			h := newHarness(t)
			ofAdmin := txn.Request{ID: "shared", Ops: buildPuts("other/", 1, valueSize)}
			ofWriter := txn.Request{ID: "shared", Token: writerSecret, Ops: buildPuts("app/", 1, valueSize)}
			adminResult := h.expectCode(ofAdmin, "")
			h.expectCode(txn.Request{ID: "shared", Token: writerSecret, Ops: ofAdmin.Ops}, errcode.Forbidden)
			writerResult := h.expectCode(ofWriter, "")
			if writerResult.Index != adminResult.Index+1 {
				t.Errorf("the second token's write has index %d, expected %d", writerResult.Index, adminResult.Index+1)
			}
			h.electLeader(2)
			if h.expectCode(ofAdmin, "") != adminResult || h.expectCode(ofWriter, "") != writerResult {
				t.Error("a retry at a new leader did not return the first result of its own token")
			}
		})
	}
}

func TestRequestRecordsWithoutAuthorAnswerRetries(t *testing.T) {
	const digestOfFirstRelease = 0x56d995361b728435
	h := newHarness(t)
	request := txn.Request{
		ID: "old", Message: "m", Conditions: []txn.Condition{txn.RequireModIndex(kv.User, []byte("a"), 0)},
		Ops: []kv.Op{{Key: []byte("a"), Value: []byte("1"), TTL: time.Hour}},
	}
	h.applyBlocks(block.Seal(h.state.Position(), 1, 0, &block.Body{Transactions: []block.Transaction{{
		Modifies: true, Author: "admin", RequestID: "old", RequestDigest: digestOfFirstRelease,
		Ops: []kv.Op{blocktest.Put("a", "1")},
	}}}, blocktest.Key{}))
	h.electLeader(2)
	if result, expected := h.expectCode(request, ""), (txn.Result{Index: 2, Modified: true}); result != expected {
		t.Errorf("retry with digest %#x = %+v, expected %+v", request.Digest(), result, expected)
	}
	request.Token = writerSecret
	h.expectCode(request, errcode.Forbidden)
	if !h.expectCode(txn.Request{ID: "old", Token: writerSecret, Ops: buildPuts("app/", 1, 1)}, "").Modified {
		t.Error("another token's request with the same ID was not applied")
	}
}
