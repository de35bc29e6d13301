package store

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/hulvane/epilog/internal/model/block"
	"github.com/hulvane/epilog/internal/model/block/blocktest"
	"github.com/hulvane/epilog/internal/model/kv"
	"github.com/hulvane/epilog/internal/store/checkpoint"
)

func formatNumberedKey(number int) []byte { return fmt.Appendf(nil, "%06d", number) }

// buildRunOps returns an operation of kind for each key from first up to end.
func buildRunOps(kind kv.OpKind, first, end int) (ops []kv.Op) {
	for number := first; number < end; number++ {
		ops = append(ops, kv.Op{Kind: kind, Key: formatNumberedKey(number)})
	}
	return ops
}

func applyOps(t testingT, s *Store, chain *blocktest.Chain, ops []kv.Op, isCheckpoint bool) {
	t.Helper()
	requireNoError(t, s.Apply(chain.SealBody(&block.Body{
		Transactions: []block.Transaction{{Modifies: true, Ops: ops}}, Checkpoint: isCheckpoint,
	})))
}

func TestScanSkipsDeletedRuns(t *testing.T) {
	t.Parallel()
	const keyCount, stepBudget = 5000, 400
	deletions := map[string][]kv.Op{
		"single keys": buildRunOps(kv.Delete, 0, keyCount-1),
		"range":       {{Kind: kv.DeleteRange, End: formatNumberedKey(keyCount - 1)}},
	}
	for name, ops := range deletions {
		for _, isInBase := range []bool{false, true} {
			s := openStore(t, Options{Directory: t.TempDir(), layout: checkpoint.DefaultLayout})
			chain := blocktest.NewChain()
			applyOps(t, s, chain, buildRunOps(kv.Put, 0, keyCount), isInBase)
			writePendingCheckpoint(t, s)
			applyOps(t, s, chain, ops, false)
			s.sortNewKeys()
			// The run is still known in a newer layer, and around a key that is put again.
			applyOps(t, s, chain, nil, true)
			applyOps(t, s, chain, buildRunOps(kv.Put, 2000, 2001), false)
			budget := kv.NewBudget(stepBudget)
			items := slices.Collect(s.Acquire().ScanWithBudget(kv.User, kv.Range{}, budget))
			if len(items) != 2 || budget.IsExhausted() {
				t.Errorf("%s, isInBase=%v: %d items within %d steps, expected 2", name, isInBase, len(items),
					stepBudget)
			}
		}
	}
}

// The model test has too few keys for long runs.
func TestScansOfDeletedRunsAgreeWithModel(t *testing.T) {
	t.Parallel()
	const keyCount = 600
	for seed := range uint64(6) {
		s, chain, random := openStore(t, Options{Directory: t.TempDir()}), blocktest.NewChain(),
			rand.New(rand.NewPCG(seed, 1))
		state, states := modelState{{}, {}}, map[uint64]modelState{}
		var views []*View
		for range 80 {
			first := random.IntN(keyCount)
			end := first + 1 + random.IntN(200)
			ops := [][]kv.Op{
				buildRunOps(kv.Put, first, end), buildRunOps(kv.Put, first, first+1),
				buildRunOps(kv.Delete, first, end),
				{{Kind: kv.DeleteRange, Key: formatNumberedKey(first), End: formatNumberedKey(end)}},
			}[random.IntN(4)]
			applyOps(t, s, chain, ops, random.IntN(12) == 0)
			switch random.IntN(12) {
			case 0:
				writePendingCheckpoint(t, s)
			case 1, 2:
				s.sortNewKeys()
			}
			state = state.applyOps(ops, chain.Head.Index)
			views = append(views, s.Acquire())
			states[chain.Head.Index] = state
			for range 6 {
				view := views[max(0, len(views)-1-random.IntN(4))]
				if index := view.Position().Index; random.IntN(2) == 0 && s.Acquire().canRewind(index) {
					view = s.Acquire().rewind(index)
				}
				keys := kv.Range{
					Start: formatNumberedKey(random.IntN(keyCount)), End: formatNumberedKey(random.IntN(2 * keyCount)),
				}
				keys.Start, keys.End = keys.Start[:6*random.IntN(2)], keys.End[:6*random.IntN(2)]
				expected, scan := states[view.Position().Index].listItems(kv.User, keys), view.Scan
				if random.IntN(2) == 0 {
					slices.Reverse(expected)
					scan = view.ScanReverse
				}
				requireItems(t, fmt.Sprint("scan with seed ", seed), slices.Collect(scan(kv.User, keys)), expected)
			}
		}
	}
}
