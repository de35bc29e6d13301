package system

import (
	"fmt"
	"testing"

	"github.com/hulvane/epilog/internal/model/kv/kvtest"
)

func buildTermStart(index uint64, time int64) TermStart {
	return TermStart{Index: index, BlockHash: fmt.Sprint("block-", index), Time: time}
}

func TestLineageRevealsForks(t *testing.T) {
	type starts = []TermStart
	first, own, other := buildTermStart(1, 1), buildTermStart(10, 2), buildTermStart(10, 3)
	var full []TermStart
	for time := range int64(maxTermStartCount) {
		full = append(full, buildTermStart(20, time))
	}
	for name, test := range map[string]struct {
		index                 uint64
		local, later          []TermStart
		restores              []Restore
		isForked, isContained bool
	}{
		"one chain":                {index: 15, local: starts{first, own}, later: starts{first, own}},
		"a later term":             {index: 5, local: starts{first}, later: starts{first, other}},
		"before the first record":  {index: 1, later: starts{first}, isContained: true},
		"writes after the image":   {index: 11, local: starts{first}, later: starts{first, other}, isForked: true},
		"writes in a lost term":    {index: 11, local: starts{first, own}, later: starts{first}, isForked: true},
		"an own term has no write": {index: 10, local: starts{own}, later: starts{other}, isContained: true},
		"deleted records":          {index: 15, local: starts{first, own}, later: full},
		"a restore has lost the term": {
			index: 15, local: starts{first, own}, later: starts{first},
			restores: []Restore{{BackupIndex: 10, FirstIndex: 100}},
		},
		"a restore has kept the other side": {
			index: 15, local: starts{first, own}, later: starts{first, other},
			restores: []Restore{{BackupIndex: 30, FirstIndex: 100}}, isForked: true,
		},
	} {
		local, later := Lineage{TermStarts: test.local}, Lineage{TermStarts: test.later, Restores: test.restores}
		if actual := local.HasForked(test.index, later); actual != test.isForked {
			t.Errorf("%s: HasForked = %t, expected %t", name, actual, test.isForked)
		}
		if actual := local.IsContainedIn(test.index, "block-1", later); actual != test.isContained {
			t.Errorf("%s: IsContainedIn = %t, expected %t", name, actual, test.isContained)
		}
	}
}

func TestTermStartsAreBounded(t *testing.T) {
	var state kvtest.Model
	for index := range uint64(maxTermStartCount + 2) {
		state = state.ApplyOps(index, buildTermStart(index, 1).BuildOps(state))
	}
	lineage, err := LoadLineage(state)
	if err != nil || len(lineage.TermStarts) != maxTermStartCount || lineage.TermStarts[0].Index != 2 {
		t.Errorf("%d records (error %v), expected the newest %d", len(lineage.TermStarts), err, maxTermStartCount)
	}
}
