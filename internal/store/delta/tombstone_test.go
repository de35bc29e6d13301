package delta

import (
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/hulvane/epilog/internal/model/kv"
)

func formatNumber(number int) []byte { return fmt.Appendf(nil, "%06d", number) }

func TestPastDeletionsMatchAModel(t *testing.T) {
	const keyCount, deletionCount = 200, 5000
	var set tombstoneSet
	var ranges []kv.Range
	random := rand.New(rand.NewPCG(1, 2))
	for id := range uint32(deletionCount) {
		start := random.IntN(keyCount)
		keys := kv.Range{Start: formatNumber(start), End: formatNumber(start + 1 + random.IntN(1+int(id)/50))}
		if id > 1000 && random.IntN(100) == 0 {
			keys.End = nil
		}
		ranges = append(ranges, keys)
		set.add(keys, 2*id+2)
		key, limit := formatNumber(random.IntN(keyCount)), random.Uint32N(2*id+3)
		expected := limit / 2
		for expected > 0 && !ranges[expected-1].Contains(key) {
			expected--
		}
		found := set.findSpan(key, limit)
		if actual := set.findVersion(key, limit); actual != 2*expected ||
			expected > 0 && (!found.Contains(key) || !ranges[expected-1].Covers(found.Range)) {
			t.Fatalf("key %s, limit %d: version %d in %q, expected %d", key, limit, actual, found.Range, 2*expected)
		}
	}
}

// A search that visited each later deletion would reach the cut link, and miss the first one.
func TestPastReadSkipsLaterDeletions(t *testing.T) {
	const deletionCount = 10_000
	var set tombstoneSet
	key := formatNumber(deletionCount)
	for id := range uint32(deletionCount) {
		set.add(kv.Range{Start: formatNumber(int(id))}, id+1)
	}
	set.findSpan(key, deletionCount-100).tombstone.replaced = nil
	if version := set.findVersion(key, 1); version != 1 {
		t.Errorf("version = %d, expected 1", version)
	}
}
