package store

import (
	"bytes"
	"cmp"
	"fmt"
	"runtime"
	"runtime/debug"

	"github.com/hulvane/epilog/internal/model/block"
	"github.com/hulvane/epilog/internal/model/kv"
	"github.com/hulvane/epilog/internal/model/wire"
	"github.com/hulvane/epilog/internal/store/checkpoint"
	"github.com/hulvane/epilog/internal/store/chunk"
	"github.com/hulvane/epilog/internal/store/codec"
	"github.com/hulvane/epilog/internal/store/delta"
	"github.com/hulvane/epilog/internal/store/keyshape"
	"github.com/hulvane/epilog/internal/store/mapped"
	"github.com/hulvane/epilog/internal/store/overlay"
)

// View is the immutable state at one position. It is safe for concurrent use.
//
// The keys and values that it returns point into memory mappings. They must not
// be modified, nor used after Release or outside Guard. Only the items of kv.System
// are copies. A read that meets damage finds nothing, so check Err after reading and
// before using the result.
type View struct {
	layers   []viewLayer // Newest first.
	base     *checkpoint.Base
	health   *health
	position block.Position
	stamp    block.Stamp
	// overlays is shared with the other views that have the same overlays and labels.
	overlays *overlay.Cache
	// replaced is closed when the next view is published. It is nil in a past view.
	replaced chan struct{}
	// admitCopy is set by WithCopyAdmission.
	admitCopy func(space kv.Space, size int) bool
	// pacer is set by WithPacer.
	pacer Pacer
}

// WithCopyAdmission returns v with a function that GetItem and the scans of items call before they decode
// or copy a value of size bytes. If it returns false, GetItem finds nothing and the scan ends.
func (v *View) WithCopyAdmission(admitCopy func(space kv.Space, size int) bool) *View {
	admitting := *v
	admitting.admitCopy = admitCopy
	return &admitting
}

func (v *View) isCopyRefused(space kv.Space, value codec.Value) bool {
	return v.admitCopy != nil && (value.IsCompressed() || space == kv.System) && !v.admitCopy(space, value.Size)
}

type viewLayer struct {
	delta.Snapshot
	firstSequence uint64
}

// Release ends the use of the view and of the bytes that it returned. Mappings
// stay alive while a view that uses them is reachable, so acquiring and
// releasing write no shared memory.
func (v *View) Release() { runtime.KeepAlive(v) }

// Position returns the position of the view. A past view from AcquireAt may lie
// inside a block, so it has only History and Index.
func (v *View) Position() block.Position { return v.position }

// Time returns the wall time at Position in Unix nanoseconds, or 0 in a past view.
func (v *View) Time() int64 { return v.stamp.Time }

// Elapsed returns the elapsed time at Position, or 0 in a past view.
func (v *View) Elapsed() int64 { return v.stamp.Elapsed }

// Stamp returns that of the block at Position. It is zero in a past view.
func (v *View) Stamp() block.Stamp { return v.stamp }

// GetTime returns Time and Elapsed.
func (v *View) GetTime() kv.Instant { return kv.Instant{Wall: v.Time(), Elapsed: v.Elapsed()} }

// Err returns an error that wraps ErrCorrupt once damage has been detected, or else that of the view's Pacer.
func (v *View) Err() error {
	if err := v.health.getError(); err != nil || v.pacer == nil {
		return err
	}
	return v.pacer.Err()
}

// recoverFault is deferred around reads of mapped files; see mapped.Guard.
func (v *View) recoverFault(previousSetting bool) {
	debug.SetPanicOnFault(previousSetting)
	if recovered := recover(); recovered != nil {
		v.health.reportDamage(mapped.ConvertFault(recovered))
	}
}

// CatchFault calls use, which may read the bytes of any view. Reading them faults if the
// kernel has evicted their page and cannot read it again. CatchFault then ends use, and
// records and returns the damage. Any other fault on a mapping ends the process.
func (v *View) CatchFault(use func()) error {
	err := mapped.Guard(func() error {
		use()
		return nil
	})
	v.health.reportDamage(err)
	return err
}

// Guard is CatchFault for a function that also looks up keys. It returns Err if that is
// set, and otherwise the error of use.
func (v *View) Guard(use func() error) (err error) {
	_ = v.CatchFault(func() { err = use() }) // Err reports it.
	return cmp.Or(v.Err(), err)
}

// ComputeChecksum is for bytes that a read has just verified, and that are used much later. The
// kernel may read their page from the disk again meanwhile, so pass the result to VerifyChecksum.
func (v *View) ComputeChecksum(data []byte) uint32 {
	defer v.recoverFault(debug.SetPanicOnFault(true))
	return wire.Checksum(data)
}

// VerifyChecksum records and returns damage unless the checksum of some bytes is still as expected.
func (v *View) VerifyChecksum(actual, expected uint32) error {
	if actual == expected {
		return nil
	}
	err := fmt.Errorf("bytes with checksum %08x have changed to checksum %08x: %w", expected, actual, ErrCorrupt)
	v.health.reportDamage(err)
	return err
}

// Get returns the value of a user key without decoding it. It does not allocate.
func (v *View) Get(key []byte) (value codec.Value, modIndex uint64, found bool) {
	defer v.recoverFault(debug.SetPanicOnFault(true))
	hash, searches := chunk.HashKey(key), []checkpoint.ShardSearch{{Key: key}}
	v.base.UserIndex.FindShards(v.base.Spaces[kv.User], searches)
	return v.finishLookup(kv.User, key, hash, v.startLookup(kv.User, searches[0].Index, hash))
}

func (v *View) finishLookup(
	space kv.Space, key []byte, hash uint64, source *checkpoint.Shard,
) (value codec.Value, modIndex uint64, found bool) {
	for i := range v.layers {
		value, modIndex, state, err := v.layers[i].GetValue(space, key, hash)
		v.health.reportDamage(err)
		if state != delta.Unchanged {
			return value, modIndex, state != delta.Deleted && err == nil
		}
	}
	if source == nil {
		return codec.Value{}, 0, false
	}
	var record chunk.Record
	isPresent, err := source.Find(key, hash, &record, chunk.AddToCache)
	if isPresent {
		err = record.VerifyValue()
	}
	v.health.reportDamage(err)
	if !isPresent || err != nil {
		return codec.Value{}, 0, false
	}
	return record.Value, record.ModIndex, true
}

// GetItem implements kv.Reader. It allocates the copy of a compressed value or of a system record.
func (v *View) GetItem(space kv.Space, key []byte) (kv.Item, bool) {
	defer v.recoverFault(debug.SetPanicOnFault(true))
	record, found := v.GetRecord(space, key)
	if v.isCopyRefused(space, record.Value) {
		return kv.Item{}, false
	}
	return buildItem(space, &record, record.Value.Decode()), found
}

// buildItem copies a system record, so that its many readers need no Guard. The caller recovers faults.
func buildItem(space kv.Space, record *chunk.Record, value []byte) kv.Item {
	item := record.BuildItem(value)
	if space == kv.System {
		item.Key, item.Value = bytes.Clone(item.Key), bytes.Clone(item.Value)
	}
	return item
}

// GetRecord is GetItem without decoding the value.
func (v *View) GetRecord(space kv.Space, key []byte) (chunk.Record, bool) {
	defer v.recoverFault(debug.SetPanicOnFault(true))
	record := chunk.Record{Key: key}
	err := v.mergeItem(space, &record)
	if err == nil && record.Version != 0 {
		err = resolveUndoReference(v, space, &record, nil)
	}
	if err != nil || record.Version == 0 {
		v.health.reportDamage(err)
		return chunk.Record{}, false
	}
	return record, true
}

// GetKeyShapes returns a set that covers every user key.
func (v *View) GetKeyShapes() keyshape.Set {
	shapes := v.base.UserShapes
	for i := range v.layers {
		shapes.Merge(v.layers[i].Shapes())
	}
	return shapes
}

// mergeItem completes item from its Key. Its Version stays 0 if the key is absent.
func (v *View) mergeItem(space kv.Space, item *chunk.Record) error {
	ranges, hash := v.base.Spaces[space], chunk.HashKey(item.Key)
	source := &ranges[checkpoint.FindShard(ranges, item.Key)]
	for i := range v.layers {
		if state, err := v.layers[i].MergeItem(space, hash, item); err != nil || hidesOlderLayers(state) {
			return err
		}
	}
	var record chunk.Record
	policy := chunk.AddToCache
	if item.Version != 0 { // A checkpoint reads each such record, and then replaces it.
		policy = chunk.BypassCache
	}
	if found, err := source.Find(item.Key, hash, &record, policy); !found {
		return err
	}
	return mergeRecord(&record, item)
}

func hidesOlderLayers(state delta.State) bool {
	return state == delta.Deleted || state == delta.Recreated
}

// mergeRecord is delta.Snapshot.MergeItem for an item of the base.
func mergeRecord(record, item *chunk.Record) (err error) {
	if checkpoint.IsTombstone(record) {
		return nil
	}
	if item.Version == 0 {
		item.Value, item.ModIndex = record.Value, record.ModIndex
		if !item.IsRestated {
			item.Attributes = record.Attributes
		}
		err = record.VerifyValue()
	}
	item.CreateIndex = record.CreateIndex
	item.Version += record.Version
	return err
}

// countLayersAfter returns the number of layers after the checkpoint at sequence.
func (v *View) countLayersAfter(sequence uint64) (count int) {
	for count < len(v.layers) && v.layers[count].firstSequence > sequence {
		count++
	}
	return count
}

// canRewind reports whether the view's layers reach back to index.
func (v *View) canRewind(index uint64) bool {
	return v.base.Position.Index <= index && index <= v.position.Index
}

// rewind returns the view at an index for which canRewind holds.
func (v *View) rewind(index uint64) *View {
	if index == v.position.Index {
		return v
	}
	past := &View{
		layers: make([]viewLayer, len(v.layers)), base: v.base, health: v.health,
		position: block.Position{History: v.position.History, Index: index}, overlays: v.overlays,
	}
	if index < v.overlays.FirstIndex {
		past.overlays = &overlay.Cache{FirstIndex: index}
	}
	for i, layer := range v.layers {
		past.layers[i] = viewLayer{layer.Rewind(index), layer.firstSequence}
	}
	return past
}
