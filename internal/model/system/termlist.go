package system

import (
	"cmp"
	"slices"
	"strconv"

	"github.com/hulvane/epilog/internal/model/kv"
)

// TermList gives each index a log ID, which tells it from the same index of a forked log.
//
// Voters that return to older machine images use indexes again for other writes. But they first start a term, and its
// TermStart has a time that no term of the lost log has. The log ID of an index is the time of the term that wrote it.
// Every state that has reached the index has the same records below it, so all nodes of one log compute the same ID.
type TermList []termID

type termID struct {
	startIndex uint64
	logID      string
}

// LoadTermList reads only the keys of TermStarts, since a node calls it for each block that a watch sends.
func LoadTermList(state kv.Reader) (terms TermList) {
	prefixSize := len(TermStarts.Key(""))
	for item := range state.Scan(kv.System, TermStarts.Range()) {
		if name := item.Key[prefixSize:]; len(name) == 2*termKeyDigitCount+1 {
			index, _ := strconv.ParseUint(string(name[:termKeyDigitCount]), 10, 64) // BuildOps has formatted it.
			terms = append(terms, termID{index, string(name[termKeyDigitCount+1:])})
		}
	}
	return terms
}

// FindLogID returns "" if the record of the term is deleted. The state must have reached index.
func (l TermList) FindLogID(index uint64) string {
	count, _ := slices.BinarySearchFunc(l, index, func(term termID, index uint64) int {
		return cmp.Compare(term.startIndex, index)
	})
	if count == 0 {
		return ""
	}
	return l[count-1].logID
}
