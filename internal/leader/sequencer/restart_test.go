package sequencer

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/hulvane/epilog/internal/base/testutil"
	"github.com/hulvane/epilog/internal/leader/versions"
	"github.com/hulvane/epilog/internal/model/block/blocktest"
	"github.com/hulvane/epilog/internal/model/kv"
	"github.com/hulvane/epilog/internal/model/txn"
)

// writeDuringJob submits request, and then one result of buildOp and one new key of app/ every 50 ms. It requires
// that no put of a new key waits long, and returns the reply and the size of the log.
func (h *harness) writeDuringJob(request txn.Request, buildOp func(number int) kv.Op) (Reply, int) {
	const maxWait = 300 * time.Millisecond
	h.log = nil
	large := h.submitRequest(request)
	for number := 0; !h.hasReply(large); number++ {
		h.submitRequest(txn.Request{Ops: []kv.Op{buildOp(number)}})
		startTime := h.now
		h.writeOps(buildExpiringPut(fmt.Sprint("app/00000/", number), time.Hour))
		if wait := h.now - startTime; wait > maxWait {
			h.Fatalf("a put of another key waited %v, expected at most %v", wait, maxWait)
		}
		h.runFor(50 * time.Millisecond)
	}
	logSize, _ := h.measureLog()
	return h.replies[large], logSize
}

func TestPutsOfPublishedValuesRestartTheStagingOnceWithoutItsLock(t *testing.T) {
	const keyCount, valueSize = 500, 8000
	puts := buildPuts("app/", keyCount, valueSize)
	for _, request := range []txn.Request{
		buildPublication(txn.Publication{}, puts...), {Ops: buildReplacement("app/", puts...)},
	} {
		h := newHarness(t)
		h.writeOps(versions.BuildMarkOp([]byte("app/")))
		reply, logSize := h.writeDuringJob(request, func(number int) kv.Op { return puts[number] })
		if reply.Err != nil || logSize > 2*keyCount*valueSize*11/10 {
			t.Fatalf("reply = %+v with %d bytes of log, expected 2 copies", reply, logSize)
		}
		index := reply.Result.Index
		requireExactVersion(h, "app/", index, index-1)
		if item, _ := h.findTransaction(index).After.GetItem(kv.User, puts[0].Key); item.ModIndex >= index {
			t.Errorf("mod_index of the unchanged key = %d, expected less than %d", item.ModIndex, index)
		}
	}
}

func TestReplacementWithRangeDeletionsIsStagedOnce(t *testing.T) {
	const keyCount, valueSize = 500, 8000
	puts, random := buildPuts("app/", keyCount, valueSize), rand.New(rand.NewPCG(1, 1))
	// Concurrent writes move the ends of each run, and change whether it is long enough for a range.
	runs := slices.Concat(buildPuts("app/00100/", 255, 1), buildPuts("app/00200/", 256, 1), buildPuts("app/z", 300, 1))
	h := newHarness(t)
	h.writeOps(versions.BuildMarkOp([]byte("app/")))
	h.writeOps(runs...)
	reply, logSize := h.writeDuringJob(txn.Request{Ops: buildReplacement("app/", puts...)}, func(number int) kv.Op {
		switch number % 4 {
		case 0:
			return blocktest.Put(fmt.Sprint("app/00100/new", random.Int()), "1")
		case 1:
			return kv.Op{Kind: kv.Delete, Key: runs[255+number/4].Key}
		case 2:
			return kv.Op{Kind: kv.Delete, Key: runs[len(runs)-1-number/4].Key}
		}
		return blocktest.Put(fmt.Sprint("app/y", random.Int()), "1")
	})
	if reply.Err != nil || logSize > keyCount*valueSize*11/10 {
		t.Fatalf("reply = %+v with %d bytes of log, expected 1 copy", reply, logSize)
	}
	index := reply.Result.Index
	requireExactVersion(h, "app/", index, index-1)
	items := slices.Collect(h.findTransaction(index).After.Scan(kv.User, kv.PrefixRange([]byte("app/"))))
	if !slices.EqualFunc(items, puts, func(item kv.Item, put kv.Op) bool {
		return bytes.Equal(item.Key, put.Key) && bytes.Equal(item.Value, put.Value)
	}) {
		t.Errorf("the replacement left %d keys, expected exactly its %d puts", len(items), len(puts))
	}
}

func TestTemporaryPutsRestartARollbackOnceWithoutItsLock(t *testing.T) {
	const keyCount, valueSize = 500, 8000
	h, puts := newHarness(t), buildPuts("app/", keyCount, valueSize)
	for i := range puts {
		puts[i].TTL = 24 * time.Hour
	}
	h.expectCode(buildPublication(txn.Publication{}, puts...), "")
	h.expectCode(buildPublication(txn.Publication{}, puts[keyCount-1]), "")
	reply, logSize := h.writeDuringJob(buildPreviousRollback(), func(number int) kv.Op {
		return buildExpiringPut(string(puts[number].Key), time.Hour)
	})
	if reply.Err != nil || logSize > 2*keyCount*valueSize*11/10 {
		t.Fatalf("reply = %+v with %d bytes of log, expected 2 copies", reply, logSize)
	}
}

func TestPutOfARestoredKeyDoesNotWaitForTheRollback(t *testing.T) {
	const keyCount, valueSize, maxWait = 2000, 8000, 300 * time.Millisecond
	h, puts := newHarness(t), buildPuts("app/", keyCount, valueSize)
	for i := range puts {
		puts[i].TTL = 24 * time.Hour
	}
	h.expectCode(buildPublication(txn.Publication{}, puts...), "")
	h.expectCode(buildPublication(txn.Publication{}, puts[keyCount-1]), "")
	rollback, longestWait := h.submitRequest(buildPreviousRollback()), time.Duration(0)
	for number := 0; !h.hasReply(rollback); number++ {
		startTime := h.now
		h.writeOps(buildExpiringPut(string(puts[number].Key), time.Hour))
		longestWait = max(longestWait, h.now-startTime)
		h.runFor(50 * time.Millisecond)
	}
	testutil.ExpectFailure(t, "Puts of keys that a large rollback restores can time out", func() error {
		if longestWait > maxWait {
			return fmt.Errorf("a put waited %v, expected at most %v", longestWait, maxWait)
		}
		return nil
	})
}

func TestPublicationIsStagedOnceIfTheLastKeptKeyExpires(t *testing.T) {
	const keyCount, valueSize = 500, 8000
	h := newHarness(t)
	h.expectCode(buildPublication(txn.Publication{}, buildPuts("app/old/", 10, 1)...), "")
	h.writeOps(buildExpiringPut("app/temporary", 50*time.Millisecond))
	h.log = nil
	request := buildPublication(txn.Publication{}, buildPuts("app/", keyCount, valueSize)...)
	reply := h.awaitReply(h.submitRequest(request))
	if logSize, _ := h.measureLog(); reply.Err != nil || logSize > keyCount*valueSize*11/10 {
		t.Fatalf("reply = %+v with %d bytes of log, expected 1 copy", reply, logSize)
	}
	requireExactVersion(h, "app/", reply.Result.Index, reply.Result.Index-1)
	if count := len(h.listItems("app/")); count != keyCount {
		t.Errorf("key count = %d, expected %d", count, keyCount)
	}
}
