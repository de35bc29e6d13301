package sequencer

import (
	"errors"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/hulvane/epilog/internal/leader/audit"
	"github.com/hulvane/epilog/internal/model/block"
	"github.com/hulvane/epilog/internal/model/errcode"
	"github.com/hulvane/epilog/internal/model/kv"
	"github.com/hulvane/epilog/internal/model/system"
	"github.com/hulvane/epilog/internal/model/txn"
)

func TestInvalidBlockIsNeverProposed(t *testing.T) {
	for _, invalid := range []kv.Op{
		{Space: kv.System, Key: []byte("large"), Value: make([]byte, block.MaxBodySize)},
		{Space: kv.System + 1, Key: []byte("private")},
	} {
		h := newHarness(t)
		h.isStalled = true
		earlier := h.submitRequest(txn.Request{Ops: buildPuts("earlier", 1, 1)})
		h.runFor(10 * time.Millisecond)
		h.core.open.body.Transactions = append(h.core.open.body.Transactions, block.Transaction{Ops: []kv.Op{invalid}})
		sameBlock := h.submitRequest(txn.Request{Ops: buildPuts("same", 1, 1)})
		h.runFor(10 * time.Millisecond)
		later := h.submitRequest(txn.Request{Ops: buildPuts("later", 1, 1)})
		h.isStalled = false
		h.runFor(time.Second)
		if h.awaitReply(earlier).Err != nil || errcode.Of(h.awaitReply(sameBlock).Err) != errcode.Internal ||
			!errors.Is(h.awaitReply(later).Err, ErrNotLeader) || !h.core.IsFinished() {
			t.Errorf("replies = %+v, expected a commit, an internal error and ErrNotLeader", h.replies)
		}
		h.electLeader(2)
		h.writeOps(buildPuts("next", 1, 1)...)
		if items := h.listItems(""); len(items) != 2 {
			t.Errorf("%d items, expected those of the earlier block and of the next leader", len(items))
		}
	}
}

func TestAuditEntryOfLargeRecordFitsIntoABlock(t *testing.T) {
	h := newHarnessWithLimit(t, 1<<30)
	token := system.Token{Name: "edge"}
	for i := range 64_000 {
		token.ReadPrefixes = append(token.ReadPrefixes, fmt.Sprintf("routes/%s%06d", strings.Repeat("&", 10), i))
	}
	h.writeOps(system.Tokens.Put(token.Name, token))
	h.writeOps(system.Tokens.Delete(token.Name))
	listing, err := audit.List(h.state, system.AuditFilter{Prefix: token.ReadPrefixes[63_999]})
	if err != nil || len(listing.Entries) != 2 {
		t.Errorf("%d audit entries concern the last prefix (error %v), expected 2", len(listing.Entries), err)
	}
	h.writeOps(system.Sites.Put("site", system.Site{Name: strings.Repeat("n", block.MaxBodySize)}))
}
