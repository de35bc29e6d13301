package store

import (
	"encoding/binary"
	"fmt"

	"github.com/hulvane/epilog/internal/block"
	"github.com/hulvane/epilog/internal/kv"
	"github.com/hulvane/epilog/internal/store/delta"
	"github.com/hulvane/epilog/internal/wire"
)

// stagingSummary describes a staging up to one of its fragments.
type stagingSummary struct {
	term, fragmentCount uint64
	hash                block.Hash
}

// staging is an uncommitted large transaction, indexed as its fragments arrive.
type staging struct {
	stagingSummary
	layer *delta.Layer
}

func getStagingPrefix(id uint64) []byte { return binary.LittleEndian.AppendUint64(nil, id) }

// getFragmentKey returns the key in stagingSpace of a fragment. Numbers start at 1.
func getFragmentKey(id, number uint64) []byte {
	return binary.BigEndian.AppendUint64(getStagingPrefix(id), number)
}

func parseStagingID(key []byte) uint64 { return wire.NewReader(key).Uint64() }

func encodeFragment(summary stagingSummary, ops []kv.Op) []byte {
	const summarySize, overheadPerOp = 64, 8
	buffer := make([]byte, 0, summarySize+kv.SumSizes(ops)+overheadPerOp*len(ops))
	return kv.AppendOps(append(wire.AppendUvarints(buffer, summary.term, summary.fragmentCount), summary.hash[:]...), ops)
}

func decodeFragment(encoded []byte) (stagingSummary, []kv.Op, error) {
	reader := wire.NewReader(encoded)
	summary := stagingSummary{term: reader.Uvarint(), fragmentCount: reader.Uvarint(), hash: block.ReadHash(reader)}
	ops := kv.ReadOps(reader)
	if err := reader.Finish(); err != nil {
		return summary, nil, fmt.Errorf("decode staged fragment: %w: %w", ErrCorrupt, err)
	}
	return summary, ops, nil
}

// indexFragment adds an item of stagingSpace to the layer of its staging.
func (g *generation) indexFragment(key []byte, value storedBytes) error {
	summary, ops, err := decodeFragment(value.data)
	if err != nil {
		return err
	}
	id := parseStagingID(key)
	if g.stagings[id] == nil {
		g.stagings[id] = &staging{layer: delta.NewLayer()}
	}
	open := g.stagings[id]
	open.stagingSummary = summary
	for i := range ops {
		open.layer.Add(&ops[i], 0, value.file, value.locate(ops[i].Value).offset)
	}
	return nil
}

// commitStaging makes a staging visible at index. Stacking its layer takes
// constant time, but adds a probe to every read until the next checkpoint. So a
// small staging is copied into the active layer instead, and the size that
// counts as small doubles with every second layer. With kv.MaxTransactionOps,
// that bounds the stack at 13 layers, plus one per pending checkpoint.
func (g *generation) commitStaging(id, index uint64) {
	const minStackedOpCount = 16 << 10 // Copying this many takes about 2 ms.
	committed := g.stagings[id]
	switch {
	case committed == nil: // The staging had no fragments.
	case committed.layer.OpCount()>>(len(g.layers)/2) < minStackedOpCount:
		g.getActiveLayer().AddLayer(committed.layer, index)
	default:
		committed.layer.Commit(index)
		g.layers, g.activeLayer = append(g.layers, stackedLayer{committed.layer, g.head.Sequence}), nil
	}
}
