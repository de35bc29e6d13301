package system

import (
	"cmp"
	"errors"
	"fmt"
	"slices"

	"github.com/hulvane/epilog/internal/model/kv"
)

// TermStarts holds the newest maxTermStartCount records, ordered by index and time. They show
// where two states have forked, after the blocks between them are trimmed.
const TermStarts Table[TermStart] = "term-start/"

const maxTermStartCount, termKeyDigitCount = 1024, 20

// TermStart identifies the state from which a leader continued. A voter that returns to an old
// machine image starts a term there, so the two sides of a fork have different records.
type TermStart struct {
	// Index and BlockHash are those of the state's position.
	Index     uint64 `json:"index"`
	BlockHash string `json:"block_hash"`
	// Time is the wall time of the term's first block. Elapsed time could be equal on both sides of a fork.
	Time int64 `json:"time"`
}

// BuildOps returns the operations that add s to state, and delete the record that it displaces.
func (s TermStart) BuildOps(state kv.Reader) []kv.Op {
	name := fmt.Sprintf("%0*d/%0*d", termKeyDigitCount, s.Index, termKeyDigitCount, s.Time)
	return TermStarts.putBounded(state, name, s, maxTermStartCount)
}

func (s TermStart) compare(other TermStart) int {
	return cmp.Or(cmp.Compare(s.Index, other.Index), cmp.Compare(s.Time, other.Time))
}

// Lineage is what a state records about the leaders, restores and vouches that led to it.
type Lineage struct {
	Restores   []Restore   `json:"restores"`
	TermStarts []TermStart `json:"term_starts"`
}

// LoadLineage returns the Lineage of state.
func LoadLineage(state kv.Reader) (Lineage, error) {
	restores, restoreErr := Restores.List(state)
	termStarts, termErr := TermStarts.List(state)
	return Lineage{Restores: restores, TermStarts: termStarts}, errors.Join(restoreErr, termErr)
}

// HasForked reports whether the records prove that the state of l, at index, has a write that the state of later
// lacks. It ignores the writes that a restore or a vouch has recorded as lost. later must have reached index.
func (l Lineage) HasForked(index uint64, later Lineage) bool {
	_, hasForked := l.FindFork(index, later)
	return hasForked
}

// FindFork is HasForked, and also returns the last index that both states share.
func (l Lineage) FindFork(index uint64, later Lineage) (sharedIndex uint64, hasForked bool) {
	restores := slices.Concat(l.Restores, later.Restores)
	isDeleted := func(start TermStart, from []TermStart) bool {
		return len(from) >= maxTermStartCount && start.compare(from[0]) < 0
	}
	findUnsharedStart := func(starts, others []TermStart) uint64 {
		for _, start := range starts {
			if start.Index < index && CheckIndex(restores, start.Index+1) == nil &&
				!isDeleted(start, others) && !slices.Contains(others, start) {
				return start.Index
			}
		}
		return index
	}
	sharedIndex = min(findUnsharedStart(l.TermStarts, later.TermStarts),
		findUnsharedStart(later.TermStarts, l.TermStarts))
	return sharedIndex, sharedIndex < index
}

// IsContainedIn reports whether the records prove that the state of later has every write of the state
// of l, whose position has index and blockHash: a term of later has started from a block of l with that index.
func (l Lineage) IsContainedIn(index uint64, blockHash string, later Lineage) bool {
	return slices.ContainsFunc(later.TermStarts, func(start TermStart) bool {
		hasSameBlock := func(own TermStart) bool { return own.BlockHash == start.BlockHash }
		return start.Index == index && (start.BlockHash == blockHash || slices.ContainsFunc(l.TermStarts, hasSameBlock))
	})
}
