package input

import (
	"hash/maphash"
	"testing"
)

func TestStreamWithoutARangeKeepsNoIndexOfNetworks(t *testing.T) {
	ranges := &streamedRanges{
		source: &Source{options: Options{LastColumn: "last"}}, duplicates: &duplicateFinder{seed: maphash.MakeSeed()},
	}
	visitedCount := 0
	err := ranges.visitNarrowest(Entry{Key: "block/192.0.2.1"}, location{}, func(Entry, location) error {
		visitedCount++
		return nil
	})
	if err != nil || visitedCount != 1 || len(ranges.networks) > 0 {
		t.Errorf("%d entries are visited and %d indexed (error %v), expected 1 and 0", visitedCount,
			len(ranges.networks), err)
	}
}
