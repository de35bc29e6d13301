package follower

import (
	"context"
	"fmt"
	"maps"
	"slices"

	"github.com/hulvane/epilog/internal/model/block"
	"github.com/hulvane/epilog/internal/model/kv"
	"github.com/hulvane/epilog/internal/model/system"
	"github.com/hulvane/epilog/internal/store"
)

// partialValues holds, by staging, the parts of a value that the log has begun and a stream has withheld.
//
// The log splits a large value over several blocks, and names its key only in the last of them. Until then
// nobody can tell whether the value is inside a scope. So a stream sends no part, and puts the whole value into
// the fragment that completes it. It then reads the parts from the log again, one at a time: hundreds of streams
// reach that fragment at once, and a copy for each would take gigabytes.
type partialValues struct {
	term  uint64
	parts map[uint64][]valuePart
}

// valuePart is size bytes: data, or else the PartialValue of a fragment of the block at position.
type valuePart struct {
	size          int
	data          []byte
	position      block.Position
	fragmentIndex int
}

func newHeldPart(data []byte) valuePart { return valuePart{size: len(data), data: data} }

func newLoggedPart(source *block.Block, body *block.Body, index int) valuePart {
	return valuePart{size: len(body.Fragments[index].PartialValue), position: source.Position(), fragmentIndex: index}
}

func (p valuePart) loadBytes(log *store.Store) ([]byte, error) {
	if len(p.data) == p.size {
		return p.data, nil
	}
	blocks, _ := log.ReadBlocks(p.position.Sequence, 1) // The next stream replaces an unreadable block by a snapshot.
	if len(blocks) == 0 || blocks[0].Position() != p.position {
		return nil, fmt.Errorf("the log no longer has block %d, with a part of a large value", p.position.Sequence)
	}
	body, err := blocks[0].DecodeBody()
	if err != nil {
		return nil, err
	}
	return body.Fragments[p.fragmentIndex].PartialValue, nil
}

// addFragment returns the parts that precede the value of the fragment's first operation. part is its PartialValue.
func (p *partialValues) addFragment(term uint64, fragment *block.Fragment, part valuePart) (completed []valuePart) {
	if term != p.term || p.parts == nil { // A change of term aborts every staging.
		p.term, p.parts = term, map[uint64][]valuePart{}
	}
	id := fragment.StagingID
	if len(fragment.Ops) > 0 {
		completed = p.parts[id]
		delete(p.parts, id)
	}
	if part.size > 0 {
		p.parts[id] = append(p.parts[id], part)
	}
	return completed
}

// addBlock takes the next block and its body. If that ends a value which passes selection, it returns for each
// fragment the parts that precede its first value. Otherwise it returns nil.
func (p *partialValues) addBlock(source *block.Block, body *block.Body, selection *filter) (completed [][]valuePart) {
	for i := range body.Fragments {
		ops := body.Fragments[i].Ops
		parts := p.addFragment(source.Term, &body.Fragments[i], newLoggedPart(source, body, i))
		if len(parts) == 0 || !selection.allowsKey(ops[0].Space, ops[0].Key) {
			continue
		}
		if completed == nil {
			completed = make([][]valuePart, len(body.Fragments))
		}
		completed[i] = parts
	}
	for _, id := range body.AbortedStagings {
		delete(p.parts, id)
	}
	return completed
}

// splitCompletedBlock returns the filtered block of source in pieces, and their size. completed is from addBlock.
func splitCompletedBlock(
	log *store.Store, source *block.Block, body *block.Body, completed [][]valuePart, selection *filter,
) (pieces []valuePart, size int, err error) {
	body, omittedSizes := new(*body), make([]int, len(completed))
	body.Fragments = slices.Clone(body.Fragments)
	for i, parts := range completed {
		if len(parts) == 0 {
			continue
		}
		fragment := &body.Fragments[i]
		if first := &fragment.Ops[0]; first.Space == kv.User || system.IsOverlayEntryKey(first.Key) {
			omittedSizes[i] = sumPartSizes(parts)
		} else if fragment.Ops, err = completeFirstValue(log, fragment.Ops, parts); err != nil {
			return nil, 0, err // The filter decodes other records, so it needs them whole. They are much smaller.
		}
	}
	encoded, err := block.SplitFiltered(source, selection.filterBody(body), omittedSizes)
	for i, parts := range completed {
		if omittedSizes[i] > 0 {
			pieces, encoded = append(append(pieces, newHeldPart(encoded[0])), parts...), encoded[1:]
		}
	}
	pieces = append(pieces, newHeldPart(encoded[0]))
	return pieces, sumPartSizes(pieces), err
}

func sumPartSizes(parts []valuePart) (size int) {
	for _, part := range parts {
		size += part.size
	}
	return size
}

// completeFirstValue returns a copy of ops whose first value begins with parts.
func completeFirstValue(log *store.Store, ops []kv.Op, parts []valuePart) ([]kv.Op, error) {
	var value []byte
	for _, part := range parts {
		data, err := part.loadBytes(log)
		if err != nil {
			return nil, err
		}
		value = append(value, data...)
	}
	ops = slices.Clone(ops)
	ops[0].Value = append(value, ops[0].Value...)
	return ops, nil
}

// loadPartialValues returns the partialValues of a stream that resumes after position. fragmentCounts has the number
// of fragments of each staging that is open there. It reads the log backward, up to the last fragment of each that
// has an operation. It returns errBlockMissing if the log ends before that.
func loadPartialValues(
	ctx context.Context, log *store.Store, position block.Position, fragmentCounts map[uint64]uint64,
) (partialValues, error) {
	loaded, remaining := partialValues{parts: map[uint64][]valuePart{}}, maps.Clone(fragmentCounts)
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
		for i, fragment := range slices.Backward(body.Fragments) {
			id := fragment.StagingID
			if remaining[id] == 0 {
				continue
			}
			if len(fragment.PartialValue) > 0 {
				loaded.parts[id] = slices.Insert(loaded.parts[id], 0, newLoggedPart(blocks[0], body, i))
			}
			if remaining[id]--; remaining[id] == 0 || len(fragment.Ops) > 0 {
				delete(remaining, id)
			}
		}
	}
	return loaded, nil
}
