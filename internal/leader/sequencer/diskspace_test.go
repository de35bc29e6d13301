package sequencer

import (
	"testing"
	"time"

	"github.com/hulvane/epilog/internal/leader/diskspace"
	"github.com/hulvane/epilog/internal/model/block/blocktest"
	"github.com/hulvane/epilog/internal/model/errcode"
	"github.com/hulvane/epilog/internal/model/kv"
	"github.com/hulvane/epilog/internal/model/txn"
)

func (h *harness) runAtSpaceLevel(level diskspace.Level, duration time.Duration) {
	for end := h.now + duration; h.now < end; h.runFor(10 * time.Millisecond) {
		h.core.SetSpaceLevel(level)
	}
}

func TestShortDisksRefusePutsButNotDeletionsOrRetries(t *testing.T) {
	h := newHarness(t)
	committed := txn.Request{ID: "first", Ops: []kv.Op{blocktest.Put("a", "1"), blocktest.Put("b", "1")}}
	index := h.awaitReply(h.submitRequest(committed)).Result.Index
	deleteKey := func(key string) txn.Request { return txn.Request{Ops: []kv.Op{{Kind: kv.Delete, Key: []byte(key)}}} }

	h.core.SetSpaceLevel(diskspace.Short)
	h.expectCode(txn.Request{Ops: []kv.Op{blocktest.Put("c", "")}}, errcode.Overloaded)
	if reply := h.awaitReply(h.submitRequest(committed)); reply.Err != nil || reply.Result.Index != index {
		t.Errorf("the retry got %+v, expected index %d", reply, index)
	}
	h.writeOps(deleteKey("a").Ops...)

	h.core.SetSpaceLevel(diskspace.Exhausted)
	h.expectCode(deleteKey("b"), errcode.Overloaded)
	h.core.SetSpaceLevel(diskspace.Low)
	h.writeOps(blocktest.Put("c", "1"))
}

func TestStagingWaitsForSpaceOnlyForAWhile(t *testing.T) {
	for shortage, expected := range map[time.Duration]errcode.Code{
		maxSpaceWait / 2: errcode.Of(nil), maxSpaceWait + time.Second: errcode.TooLarge,
	} {
		h := newHarness(t)
		large := h.submitRequest(txn.Request{Ops: buildPuts("set/", 5000, 700)})
		for h.state.CountOpenStagings() == 0 {
			h.runFor(time.Millisecond)
		}
		h.runAtSpaceLevel(diskspace.Short, shortage)
		if itemCount := len(h.listItems("set/")); itemCount > 0 {
			t.Fatalf("%d keys were committed on short disks", itemCount)
		}
		h.core.SetSpaceLevel(diskspace.Ample)
		if reply := h.awaitReply(large); errcode.Of(reply.Err) != expected || h.state.CountOpenStagings() > 0 {
			t.Errorf("after a shortage of %v: %+v with %d open stagings, expected code %v", shortage, reply,
				h.state.CountOpenStagings(), expected)
		}
	}
}
