package store

import (
	"bytes"

	"github.com/hulvane/epilog/internal/model/block"
	"github.com/hulvane/epilog/internal/model/kv"
	"github.com/hulvane/epilog/internal/store/codec"
	"github.com/hulvane/epilog/internal/store/delta"
)

const (
	// defaultValueMemoryLimit holds ten minutes of the reference changes, or two of incompressible
	// ones, or the largest transaction. Values beyond it go to files.
	defaultValueMemoryLimit = 320 << 20
	// maxPlainReplaySize is how many bytes of values a replay stores uncompressed, which halves its
	// time. That is a minute of the reference changes.
	maxPlainReplaySize = 128 << 20
)

// applyScratch is reused from block to block.
type applyScratch struct {
	ops []indexedOp
	// values has the stored form of the values of ops, in order.
	values  []byte
	encoder codec.Encoder
}

// applyBlock logs and applies the successor of the head, without publishing a
// view. Everything that can fail precedes the first change.
func (g *generation) applyBlock(next *block.Block) error {
	// Far beyond any checkpoint threshold, and below the range of a layer's 32-bit IDs.
	const maxLayerMemory = 12 << 30
	if g.activeLayer != nil && g.activeLayer.MemorySize() > maxLayerMemory {
		g.activeLayer = nil
	}
	body, err := next.DecodeBody()
	if err != nil {
		return err
	}
	defer g.recycleScratch()
	if err := g.compileOps(next, body); err != nil {
		return err
	}
	isReplayed := g.isInLog(next)
	table := g.table
	if memorySize, _ := g.values.GetSizes(); isReplayed && memorySize < maxPlainReplaySize {
		table = nil
	}
	stored, err := g.values.Write(next.Sequence, g.scratch.encodeValues(table))
	if err == nil && !isReplayed {
		err = g.values.RunWrite(func() error { return g.log.Append(next) })
	}
	if err != nil {
		return err
	}
	g.values.Commit(stored)
	g.head, g.headTime = next.Position(), next.Time
	g.applyOps(stored, table)
	g.finishBlock(body)
	g.blocks.add(next.Sequence, newDecodedBlock(next, body), estimateBodySize(body))
	return nil
}

// isInLog reports whether next is being replayed from a log.
func (g *generation) isInLog(next *block.Block) bool {
	if g.log == nil {
		return true
	}
	last, _ := g.log.Last()
	return next.Sequence <= last.Sequence
}

// encodeValues returns the stored form of the values of s.ops, and sets their storedSize.
func (s *applyScratch) encodeValues(table *codec.Table) []byte {
	for i := range s.ops {
		op := &s.ops[i]
		data := op.Value
		if op.Space == kv.User {
			data = s.encoder.Encode(table, data).Data
		}
		s.values, op.storedSize = append(s.values, data...), len(data)
	}
	return s.values
}

// recycleScratch keeps the buffers unless a large block inflated them.
func (g *generation) recycleScratch() {
	const maxRetainedSize, maxRetainedOpCount = 2 << 20, 16 << 10
	clear(g.scratch.ops)
	g.scratch.ops, g.scratch.values = g.scratch.ops[:0], g.scratch.values[:0]
	if cap(g.scratch.values) > maxRetainedSize || cap(g.scratch.ops) > maxRetainedOpCount {
		g.scratch = applyScratch{}
	}
}

// applyOps applies g.scratch.ops. stored is the result of encodeValues with table.
func (g *generation) applyOps(stored delta.StoredValue, table *codec.Table) {
	rest := stored.Data
	for i := range g.scratch.ops {
		op := &g.scratch.ops[i]
		value := stored.Slice(rest[:op.storedSize])
		if op.Space == kv.User {
			value.Size, value.Table = len(op.Value), table
		}
		g.applyOp(op, value)
		rest = rest[op.storedSize:]
	}
}

func (g *generation) applyOp(op *indexedOp, value delta.StoredValue) {
	switch {
	case op.Kind == commitStaging:
		g.commitStaging(parseStagingID(op.Key), op.index)
		return
	case op.Space == kv.System && bytes.Equal(op.Key, compressionTableKey):
		g.table = decodeTableRecord(op.Value)
	case op.Kind == kv.Put:
		g.health.reportDamage(g.indexPrivateItem(op.Space, op.Key, value, op.ExpiresAt))
	case op.Space == stagingSpace:
		delete(g.stagings, parseStagingID(op.Key))
	}
	g.getActiveLayer().Add(&op.Op, op.index, value)
}

// indexPrivateItem updates the in-memory index of a private key space.
func (g *generation) indexPrivateItem(space kv.Space, key []byte, value delta.StoredValue, expiresAt int64) error {
	switch {
	case space == stagingSpace:
		return g.indexFragment(key, value)
	case space == requestSpace && g.requests != nil:
		return g.requests.addRecords(value.Data, expiresAt)
	}
	return nil
}
