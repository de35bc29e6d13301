package store

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"math"
	"slices"
	"sync"

	"github.com/hulvane/epilog/internal/model/block"
	"github.com/hulvane/epilog/internal/model/kv"
	"github.com/hulvane/epilog/internal/model/wire"
	"github.com/hulvane/epilog/internal/store/delta"
)

// defaultMinStackedOpCount operations take a few milliseconds to copy; see commitStaging.
const defaultMinStackedOpCount = 16 << 10

// stagingSummary describes a staging up to one of its fragments.
type stagingSummary struct {
	term, fragmentCount uint64
	hash                block.Hash
	// pending is the start of the next operation's value; see block.Fragment.Assemble.
	pending []byte
}

// staging is an uncommitted large transaction, indexed as its fragments arrive.
type staging struct {
	stagingSummary
	// layer is nil after limitStagingMemory has dropped it. droppedSize then estimates the memory that it would take.
	layer       *delta.Layer
	droppedSize int64
	// fragments has what the layer is rebuilt from. It is empty on a node that drops none.
	fragments    []fragmentLocation
	fragmentSize int64 // It totals the stored fragments.
	// userKeys covers the operations on user keys. It is nil without any.
	userKeys *kv.Range
}

// extendUserKeys makes s.userKeys cover ops. It retains none of their bytes.
func (s *staging) extendUserKeys(ops []kv.Op) {
	var lowest, highest *kv.Op
	for i := range ops {
		switch op := &ops[i]; {
		case op.Space != kv.User:
		case op.Kind == kv.DeleteRange:
			s.addUserKeys(op.Range())
		case lowest == nil:
			lowest, highest = op, op
		case bytes.Compare(op.Key, highest.Key) > 0:
			highest = op
		case bytes.Compare(op.Key, lowest.Key) < 0:
			lowest = op
		}
	}
	if lowest != nil {
		s.addUserKeys(kv.Range{Start: lowest.Key, End: highest.Range().End})
	}
}

func (s *staging) addUserKeys(keys kv.Range) {
	if s.userKeys != nil {
		keys = keys.Extend(*s.userKeys)
	}
	s.userKeys = &kv.Range{Start: bytes.Clone(keys.Start), End: bytes.Clone(keys.End)}
}

func getStagingPrefix(id uint64) []byte { return binary.LittleEndian.AppendUint64(nil, id) }

// getFragmentKey returns the key in stagingSpace of a fragment. Numbers start at 1.
func getFragmentKey(id, number uint64) []byte {
	return binary.BigEndian.AppendUint64(getStagingPrefix(id), number)
}

func parseStagingID(key []byte) uint64 { return wire.NewReader(key).Uint64() }

// storedFragment is a value of stagingSpace.
type storedFragment struct {
	// The summary's pending holds only the bytes that this fragment added.
	stagingSummary
	extendsPending bool
	ops            []kv.Op // Their values are complete.
}

func (f *storedFragment) appendTo(buffer []byte) []byte {
	const summarySize, overheadPerOp = 64, 8
	buffer = slices.Grow(buffer, summarySize+len(f.pending)+kv.SumSizes(f.ops)+overheadPerOp*len(f.ops))
	buffer = append(wire.AppendUvarints(buffer, f.term, f.fragmentCount), f.hash[:]...)
	return kv.AppendOps(wire.AppendBool(wire.AppendBytes(buffer, f.pending), f.extendsPending), f.ops)
}

// decodeFragment overwrites opBuffer, which may be nil, if the operations fit in it.
func decodeFragment(encoded []byte, opBuffer []kv.Op) (storedFragment, error) {
	reader := wire.NewReader(encoded)
	fragment := storedFragment{
		stagingSummary: stagingSummary{
			term: reader.Uvarint(), fragmentCount: reader.Uvarint(), hash: block.ReadHash(reader),
			pending: reader.Bytes(),
		},
		extendsPending: reader.Bool(), ops: kv.ReadOpsInto(opBuffer, reader),
	}
	if err := reader.Finish(); err != nil {
		return storedFragment{}, fmt.Errorf("decode staged fragment: %w: %w", ErrCorrupt, err)
	}
	return fragment, nil
}

var fragmentOpBuffers = sync.Pool{New: func() any { return new([block.ReusedOpCount]kv.Op) }}

// indexFragment adds an item of stagingSpace to its staging.
func (g *generation) indexFragment(key []byte, value delta.StoredValue) error {
	id := parseStagingID(key)
	open := g.stagings[id]
	if open == nil {
		open = &staging{layer: delta.NewLayer()}
	}
	if err := open.addFragment(value); err != nil {
		return err
	}
	if g.stagings[id] = open; g.maxLayerMemory < math.MaxInt64 {
		open.fragments = append(open.fragments, locateFragment(value))
	}
	return nil
}

func (s *staging) addFragment(value delta.StoredValue) error {
	opBuffer := fragmentOpBuffers.Get().(*[block.ReusedOpCount]kv.Op)
	fragment, err := decodeFragment(value.Data, opBuffer[:])
	if err != nil {
		return err
	}
	if !fragment.extendsPending {
		s.pending = nil
	}
	s.term, s.fragmentCount, s.hash = fragment.term, fragment.fragmentCount, fragment.hash
	s.pending = append(s.pending, fragment.pending...)
	s.fragmentSize += int64(len(value.Data))
	ops := fragment.ops
	s.extendUserKeys(ops)
	for i := range ops {
		if s.layer == nil {
			s.droppedSize += delta.EstimateMemory(&ops[i])
			continue
		}
		s.layer.PrefetchAhead(i, len(ops), func(i int) []byte { return ops[i].Key })
		s.layer.Add(&ops[i], 0, value.Slice(ops[i].Value))
	}
	clear(ops) // They point into a mapping, which may end before the buffer does.
	fragmentOpBuffers.Put(opBuffer)
	return nil
}

// commitStaging makes a staging visible at index. Stacking its layer takes
// constant time, but adds a probe to every read until the next checkpoint. So a
// small staging is copied into the active layer instead, and the size that
// counts as small grows with the stack. Copying a million operations stalls the
// log for seconds, so that happens only when an import has far outrun checkpoints.
func (g *generation) commitStaging(id, index uint64) {
	const maxThresholdDoublings, maxLayers = 3, 64
	threshold := g.minStackedOpCount << min(len(g.layers)/2, maxThresholdDoublings)
	committed := g.stagings[id]
	if committed == nil { // The staging had no fragments.
		return
	}
	staged := committed.layer.Snapshot()
	for _, deleted := range staged.ListDeletedRanges(kv.User, kv.Range{}) {
		g.countDeletedKeys(deleted)
	}
	switch {
	case committed.layer.OpCount() < threshold || len(g.layers) >= maxLayers:
		g.getActiveLayer().AddLayer(committed.layer, index)
	default:
		committed.layer.Commit(index)
		g.layers = append(g.layers, stackedLayer{Layer: committed.layer, firstSequence: g.head.Sequence})
		g.activeLayer = nil
	}
}
