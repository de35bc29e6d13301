package service

import (
	"fmt"
	"iter"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/hulvane/epilog/internal/leader/rollout"
	"github.com/hulvane/epilog/internal/model/kv"
	"github.com/hulvane/epilog/internal/model/system"
)

// entryReader is a state with the entries of one override, which counts its scans.
type entryReader struct {
	kv.Reader
	override   system.Overlay
	sortedKeys [][]byte
	scanCount  int
}

func (r *entryReader) Scan(_ kv.Space, keys kv.Range) iter.Seq[kv.Item] {
	r.scanCount++
	return func(yield func(kv.Item) bool) {
		for _, key := range r.sortedKeys {
			if entryKey := r.override.ID.BuildEntryKey(key); keys.Contains(entryKey) && !yield(kv.Item{Key: entryKey}) {
				return
			}
		}
	}
}

func TestSearchOfALargeOverrideMatchesAModelWithFewScans(t *testing.T) {
	formatKey := func(number int) []byte { return fmt.Appendf(nil, "%05d", number) }
	for seed := range uint64(300) {
		random, state := rand.New(rand.NewPCG(seed, 0)), &entryReader{}
		state.override.Kind = system.OverlayOverride
		for number := random.IntN(500); number < 50_000; number += 1 + random.IntN(500) {
			state.sortedKeys = append(state.sortedKeys, formatKey(number))
		}
		search := hidingSearch{
			overrideIndex: &overrideIndex{state: state, large: rollout.Overlays{&state.override}},
			isHiding:      map[system.OverlayID]bool{},
		}
		var changes []kv.Range
		for range random.IntN(200) {
			start := random.IntN(50_000)
			changed := kv.KeyRange(formatKey(start))
			if choice := random.IntN(1000); choice == 0 {
				changed.End = nil
			} else if choice < 10 {
				changed.End = formatKey(start + 1 + random.IntN(1000))
			}
			changes = append(changes, changed)
			search.addChangedKeys(changed)
		}
		search.searchLargeOverrides()
		var expected []string
		if index := slices.IndexFunc(state.sortedKeys, func(key []byte) bool {
			return slices.ContainsFunc(changes, func(changed kv.Range) bool { return changed.Contains(key) })
		}); index >= 0 {
			expected = []string{string(state.sortedKeys[index])}
		}
		maxScanCount := min(len(changes), len(state.sortedKeys)/entriesPerSeek) + 1
		if !slices.Equal(search.keys, expected) || state.scanCount > maxScanCount {
			t.Fatalf("seed %d: found %q in %d scans, expected %q in at most %d", seed, search.keys, state.scanCount,
				expected, maxScanCount)
		}
	}
}
