package follower

import (
	"bytes"
	"context"
	"maps"
	"slices"

	"github.com/hulvane/epilog/internal/model/block"
	"github.com/hulvane/epilog/internal/store"
)

// partialValues holds, by staging, the parts of a value that the log has begun and a stream has withheld.
//
// The log splits a large value over several blocks, and names its key only in the last of them. Until then
// nobody can tell whether the value is inside a scope. So a stream sends no part, and puts the whole value into
// the fragment that completes it. The parts alias decoded blocks, which current streams share.
type partialValues struct {
	term  uint64
	parts map[uint64][][]byte
}

// addFragment returns the parts that precede the value of the fragment's first operation.
func (p *partialValues) addFragment(term uint64, fragment *block.Fragment) (completed [][]byte) {
	if term != p.term || p.parts == nil { // A change of term aborts every staging.
		p.term, p.parts = term, map[uint64][][]byte{}
	}
	id := fragment.StagingID
	if len(fragment.Ops) > 0 {
		completed = p.parts[id]
		delete(p.parts, id)
	}
	if len(fragment.PartialValue) > 0 {
		p.parts[id] = append(p.parts[id], fragment.PartialValue)
	}
	return completed
}

// completeValues takes the body of the next block. It returns body itself, unless that ends a value which passes
// selection. Then it returns a copy with the whole value.
func (p *partialValues) completeValues(term uint64, body *block.Body, selection *filter) *block.Body {
	completed := body
	for i := range body.Fragments {
		ops, parts := body.Fragments[i].Ops, p.addFragment(term, &body.Fragments[i])
		if len(parts) == 0 || !selection.allowsKey(ops[0].Space, ops[0].Key) {
			continue
		}
		if completed == body {
			completed = new(*body)
			completed.Fragments = slices.Clone(body.Fragments)
		}
		ops = slices.Clone(ops)
		ops[0].Value = slices.Concat(append(parts, ops[0].Value)...)
		completed.Fragments[i].Ops = ops
	}
	for _, id := range body.AbortedStagings {
		delete(p.parts, id)
	}
	return completed
}

// loadPartialValues returns the partialValues of a stream that resumes after position. fragmentCounts has the number
// of fragments of each staging that is open there. It reads the log backward, up to the last fragment of each that
// has an operation. It returns errBlockMissing if the log ends before that.
func loadPartialValues(
	ctx context.Context, log *store.Store, position block.Position, fragmentCounts map[uint64]uint64,
) (partialValues, error) {
	loaded, remaining := partialValues{parts: map[uint64][][]byte{}}, maps.Clone(fragmentCounts)
	for sequence := position.Sequence; len(remaining) > 0; sequence-- {
		blocks, _ := log.ReadBlocks(sequence, 1) // A snapshot replaces an unreadable block.
		if len(blocks) == 0 || ctx.Err() != nil {
			return loaded, errBlockMissing
		}
		body, err := blocks[0].DecodeBody()
		if err != nil {
			return loaded, errBlockMissing
		}
		loaded.term = max(loaded.term, blocks[0].Term)
		for _, fragment := range slices.Backward(body.Fragments) {
			id := fragment.StagingID
			if remaining[id] == 0 {
				continue
			}
			if len(fragment.PartialValue) > 0 {
				loaded.parts[id] = slices.Insert(loaded.parts[id], 0, bytes.Clone(fragment.PartialValue))
			}
			if remaining[id]--; remaining[id] == 0 || len(fragment.Ops) > 0 {
				delete(remaining, id)
			}
		}
	}
	return loaded, nil
}
