package store

import (
	"bytes"
	"cmp"
	"errors"
	"io/fs"
	"math"
	"slices"

	"github.com/hulvane/epilog/internal/model/block"
	"github.com/hulvane/epilog/internal/model/kv"
	"github.com/hulvane/epilog/internal/store/delta"
	"github.com/hulvane/epilog/internal/store/overlay"
)

// defaultValueMemoryLimit holds two checkpoint periods of the reference changes, or the largest
// transaction. Values beyond it go to files.
const defaultValueMemoryLimit = 320 << 20

// getValueMemoryLimit gives the values an eighth of a small MemoryLimit. The others then go to files.
func (o *Options) getValueMemoryLimit() int64 {
	return cmp.Or(o.ValueMemoryLimit, min(cmp.Or(o.MemoryLimit/8, math.MaxInt64), defaultValueMemoryLimit))
}

// applyScratch is reused from block to block.
type applyScratch struct {
	decoder *block.Decoder
	ops     []indexedOp
	// values is the concatenated values of ops. records holds those of the private key spaces.
	values, records []byte
}

// executeBlock is applyBlock without the recovery from a panic. Everything that can
// return an error precedes the first change.
func (g *generation) executeBlock(next *block.Block) error {
	if err := g.checkBlockKind(next); err != nil {
		return err
	}
	// Far beyond any checkpoint threshold, and below the range of a layer's 32-bit IDs.
	const maxLayerMemory = 12 << 30
	if g.activeLayer != nil && g.activeLayer.MemorySize() > maxLayerMemory {
		g.activeLayer = nil
	}
	decoder, isWatched := g.getDecoder(), g.hub.IsRunning()
	isShared := takeRequest(&g.recent.requestedBodyCount)
	if isWatched || isShared {
		decoder = new(block.Decoder) // Other goroutines retain the body.
	}
	body, err := decoder.DecodeBody(next)
	if err != nil {
		return err
	}
	defer g.recycleScratch()
	if err := g.compileOps(next, body); err != nil {
		return err
	}
	if err := g.rebuildCommittedLayers(body); err != nil {
		return err
	}
	stored, err := g.values.Write(next.Sequence, g.scratch.joinValues(&g.values))
	if err == nil {
		err = g.appendToLog(next)
	}
	if err != nil {
		return err
	}
	g.values.Commit(stored)
	g.head, g.headStamp = next.Position(), next.Stamp
	g.applyOps(stored)
	g.finishBlock(body)
	g.limitStagingMemory()
	if g.afterChanges != nil {
		g.afterChanges(next)
	}
	if isWatched {
		g.blocks.add(next.Sequence, newDecodedBlock(next, body), estimateBodySize(body))
	}
	if isShared {
		g.recent.addBlock(next, body)
	} else {
		g.recent.addBlock(next, nil)
	}
	return nil
}

func (g *generation) getDecoder() *block.Decoder {
	if g.scratch.decoder == nil {
		g.scratch.decoder = block.NewDecoder()
	}
	return g.scratch.decoder
}

// classifyApplyError recognizes the failures of applyBlock that a repair cures.
func (g *generation) classifyApplyError(err error) error {
	if errors.Is(err, fs.ErrNotExist) {
		g.health.reportDamage(err) // A directory was removed. The open files still hold its content.
	} else if damage := g.readHealth.getError(); damage != nil && errors.Is(err, ErrDiverged) {
		return damage // The staging that the block commits is unreadable, not different.
	}
	return err
}

// appendToLog appends next unless it is being replayed from the log.
func (g *generation) appendToLog(next *block.Block) error {
	if g.log == nil {
		return nil
	}
	if last, _ := g.log.Last(); next.Sequence <= last.Sequence {
		return nil
	}
	return g.values.RunWrite(func() error { return g.log.Append(next) })
}

// joinValues returns the data of the next Write of heap.
func (s *applyScratch) joinValues(heap *delta.Heap) []byte {
	size := 0
	for i := range s.ops {
		size += len(s.ops[i].Value)
	}
	joined := heap.GetBuffer(size)
	if joined == nil {
		s.values = slices.Grow(s.values, size)
		joined = s.values
	}
	for i := range s.ops {
		joined = append(joined, s.ops[i].Value...)
	}
	return joined
}

// recycleScratch keeps the buffers unless a large block inflated them.
func (g *generation) recycleScratch() {
	const maxRetainedSize, maxRetainedOpCount = 2 << 20, 16 << 10
	clear(g.scratch.ops)
	g.scratch.ops, g.scratch.values, g.scratch.records = g.scratch.ops[:0], g.scratch.values[:0], g.scratch.records[:0]
	if cap(g.scratch.values) > maxRetainedSize || cap(g.scratch.ops) > maxRetainedOpCount {
		g.scratch = applyScratch{decoder: g.scratch.decoder}
	}
}

// applyOps applies g.scratch.ops, whose joined values are stored.
func (g *generation) applyOps(stored delta.StoredValue) {
	rest, ops := stored.Data, g.scratch.ops
	g.maintenanceWork += len(ops) + len(rest)/bytesPerWorkUnit
	for i := range ops {
		if g.activeLayer != nil {
			g.activeLayer.PrefetchAhead(i, len(ops), func(i int) []byte { return ops[i].Key })
		}
		op := &ops[i]
		g.applyOp(op, stored.Slice(rest[:len(op.Value)]))
		rest = rest[len(op.Value):]
	}
}

func (g *generation) applyOp(op *indexedOp, value delta.StoredValue) {
	if op.Kind == commitStaging || overlay.ChangesCatalog(&op.Op) { // Any operation may have been staged.
		g.overlays = &overlay.Cache{FirstIndex: op.index}
	}
	switch {
	case op.Kind == commitStaging:
		g.commitStaging(parseStagingID(op.Key), op.index)
		g.maintenanceWork += minMaintenanceWork // It may have deleted many keys.
		return
	case op.Space == kv.System && bytes.Equal(op.Key, compressionTableKey):
		g.isTableChanged = true
	case op.Kind == kv.Put:
		g.health.reportDamage(g.indexPrivateItem(op.Space, op.Key, value, op.ElapsedDeadline))
	case op.Space == stagingSpace:
		delete(g.stagings, parseStagingID(op.Key))
	case op.Kind == kv.DeleteRange && op.Space == kv.User:
		g.countDeletedKeys(op.Range())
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
