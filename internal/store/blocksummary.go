package store

import (
	"slices"
	"sort"

	"github.com/hulvane/epilog/internal/model/block"
	"github.com/hulvane/epilog/internal/model/kv"
)

// blockSummary lists the user keys that the transactions of one block name. It is far smaller than the
// block, so a cache of summaries lets lagging watchers skip the blocks that one of them has read.
type blockSummary struct {
	// keys is sorted.
	keys   []string
	ranges []kv.Range
}

// summarizeBlock also returns the heap bytes of the summary. The commit of a large transaction counts as every key.
func summarizeBlock(body *block.Body) (summary blockSummary, size int) {
	const fixedOverhead, keyOverhead, rangeOverhead = 160, 32, 64
	size = fixedOverhead
	for i := range body.Transactions {
		transaction := &body.Transactions[i]
		if transaction.Staged != nil {
			return blockSummary{ranges: []kv.Range{{}}}, fixedOverhead + rangeOverhead
		}
		for j := range transaction.Ops {
			switch op := &transaction.Ops[j]; {
			case op.Space != kv.User:
			case op.Kind == kv.DeleteRange:
				summary.ranges = append(summary.ranges, cloneRange(op.Range()))
				size += rangeOverhead + len(op.Key) + len(op.End)
			default:
				summary.keys = append(summary.keys, string(op.Key))
				size += keyOverhead + len(op.Key)
			}
		}
	}
	slices.Sort(summary.keys)
	return summary, size
}

func (s *blockSummary) mayChange(keys kv.Range) bool {
	i := sort.Search(len(s.keys), func(i int) bool { return s.keys[i] >= string(keys.Start) })
	return i < len(s.keys) && (len(keys.End) == 0 || s.keys[i] < string(keys.End)) ||
		slices.ContainsFunc(s.ranges, keys.Overlaps)
}
