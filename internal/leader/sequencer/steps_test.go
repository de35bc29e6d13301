package sequencer

import (
	"fmt"
	"iter"
	"slices"
	"testing"

	"github.com/hulvane/epilog/internal/base/testutil"
	"github.com/hulvane/epilog/internal/model/kv"
	"github.com/hulvane/epilog/internal/model/kv/kvtest"
	"github.com/hulvane/epilog/internal/model/system"
	"github.com/hulvane/epilog/internal/model/txn"
)

// scanCounter counts the user keys that scans visit.
type scanCounter struct {
	kv.Reader
	keyCount int
}

func (c *scanCounter) Scan(space kv.Space, keys kv.Range) iter.Seq[kv.Item] {
	return func(yield func(kv.Item) bool) {
		for item := range c.Reader.Scan(space, keys) {
			if c.keyCount++; !yield(item) {
				return
			}
		}
	}
}

func TestStepsShareTheScansOfAPercentageGuard(t *testing.T) {
	const pairCount, ownCount = 40, 200
	stored := []kv.Op{system.Guards.Put("b/", system.Guard{MaxAddPercent: new(20), MaxDeletePercent: new(20)})}
	request := &txn.Request{StepOpCounts: slices.Repeat([]uint64{1}, 2*pairCount)}
	for i := range ownCount {
		own := fmt.Appendf(nil, "b/own%03d", i)
		stored = append(stored, kv.Op{Key: fmt.Appendf(nil, "b/block%d", i), ExpiresAt: 1 << 60}, kv.Op{Key: own})
		if i < pairCount {
			added := fmt.Appendf(nil, "b/z%d", i)
			request.Ops = append(request.Ops, kv.Op{Key: added}, kv.Op{Kind: kv.Delete, Key: own})
		}
	}
	state := &scanCounter{Reader: kvtest.Model{}.ApplyOps(2, stored)}
	testutil.RequireNoError(t, PreviewRules(t.Context(), state, request, kv.Instant{Wall: 1, Elapsed: 1}, nil, nil,
		func(int) error { return nil }))
	if state.keyCount > 5*len(stored) {
		t.Errorf("%d steps scanned %d keys, of %d", 2*pairCount, state.keyCount, len(stored))
	}
}

func TestTemporaryBlocksDoNotMakeStepsScanAgain(t *testing.T) {
	const pairCount, blockCount = 40, 200
	stored := []kv.Op{system.Guards.Put("b/", system.Guard{MaxChangePercent: new(100)}), {Key: []byte("b/own")}}
	request := &txn.Request{StepOpCounts: slices.Repeat([]uint64{1}, 2*pairCount)}
	for i := range blockCount {
		block := fmt.Appendf(nil, "b/block%d", i)
		if stored = append(stored, kv.Op{Key: block, ExpiresAt: 1 << 40}); i < pairCount {
			request.Ops = append(request.Ops, kv.Op{Key: []byte("b/own"), Value: []byte{byte(i)}})
			request.Ops = append(request.Ops, kv.Op{Key: block, TTL: 1 << 41})
		}
	}
	state := &scanCounter{Reader: kvtest.Model{}.ApplyOps(2, stored)}
	testutil.RequireNoError(t, PreviewRules(t.Context(), state, request, kv.Instant{Wall: 1, Elapsed: 1}, nil, nil,
		func(int) error { return nil }))
	if state.keyCount > 5*len(stored) {
		t.Errorf("%d steps scanned %d keys, of %d", 2*pairCount, state.keyCount, len(stored))
	}
}
