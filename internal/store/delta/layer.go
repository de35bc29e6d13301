package delta

import (
	"bytes"
	"sync/atomic"
	"unsafe"

	"github.com/hulvane/epilog/internal/model/kv"
	"github.com/hulvane/epilog/internal/model/system"
	"github.com/hulvane/epilog/internal/model/wire"
	"github.com/hulvane/epilog/internal/store/chunk"
	"github.com/hulvane/epilog/internal/store/keyshape"
	"github.com/hulvane/epilog/internal/store/mapped"
)

// SpaceCount is the number of key spaces: those of package kv, and two that are
// private to the store.
const SpaceCount = 4

// These are the bytes that a range deletion takes beside its keys, and that a key takes in the key order.
const tombstoneOverhead, orderBytesPerKey = 320, 8

// version records one operation. It is immutable once published.
type version struct {
	index                      uint64
	expiresAt, elapsedDeadline int64
	// The value is regions[region].Data[offset:offset+size].
	region, offset, size, checksum uint32
	// keyID indexes Layer.deletedRanges if kind is kv.DeleteRange.
	keyID uint32
	// previous and jump are older versions of the key, and depth counts the puts and deletes.
	// The jumps form a skew-binary list, which is searched in O(log depth).
	previous, jump, depth uint32
	// firstPut starts the run of puts, without a deletion, that this put ends. In a kv.Restate
	// it is instead the newest earlier version of another kind, or 0.
	firstPut    uint32
	kind        kv.OpKind
	space       kv.Space
	isPublished bool
	// If isLeased is set, elapsedDeadline holds the LeaseID instead. A leased key has no deadline, and
	// another field would take a version beyond one cache line.
	isLeased bool
}

func (v *version) getAttributes() kv.Attributes {
	if v.isLeased {
		return kv.Attributes{LeaseID: v.elapsedDeadline}
	}
	return kv.Attributes{ExpiresAt: v.expiresAt, ElapsedDeadline: v.elapsedDeadline, IsPublished: v.isPublished}
}

// Layer is a sequence of operations with non-decreasing indexes. Its methods
// are for one writer; readers use snapshots concurrently.
type Layer struct {
	keys       keyTable
	versions   arena[version]
	tombstones [SpaceCount]tombstoneSet
	orders     [SpaceCount]keyOrder
	emptyRuns  [SpaceCount]emptyRunSet
	// commitIndex, if not 0, replaces the index of every version.
	commitIndex uint64

	regions []*mapped.Region
	// shapes covers the user keys of every put, and those of the overlays' entries.
	shapes        keyshape.Set
	deletedRanges []kv.Range
	tombstoneSize int64
}

// NewLayer returns an empty Layer.
func NewLayer() *Layer {
	layer, slots := &Layer{}, make([]atomic.Uint64, initialSlotCount)
	layer.keys.slots.Store(&slots)
	return layer
}

// Add records op at index. For a put, value is the stored copy of op.Value. Add retains no bytes of op.
func (l *Layer) Add(op *kv.Op, index uint64, value StoredValue) {
	added := version{index: index, kind: op.Kind, space: op.Space}
	if op.Kind == kv.DeleteRange {
		l.addTombstone(added, kv.Range{Start: bytes.Clone(op.Key), End: bytes.Clone(op.End)})
		return
	}
	added.expiresAt, added.elapsedDeadline, added.isPublished = op.ExpiresAt, op.ElapsedDeadline, op.IsPublished
	if op.LeaseID != 0 {
		added.elapsedDeadline, added.isLeased = op.LeaseID, true
	}
	added.checksum = wire.Checksum(value.Data)
	added.offset, added.size = uint32(value.Offset), uint32(len(value.Data))
	l.addVersion(added, op.Key, value.Region)
}

// AddLayer records every operation of source at index.
func (l *Layer) AddLayer(source *Layer, index uint64) {
	getKey := func(i int) []byte {
		if v := source.versions.get(uint32(i + 1)); v.kind != kv.DeleteRange {
			return source.keys.getKey(v.keyID)
		}
		return nil
	}
	for i := range source.OpCount() {
		l.PrefetchAhead(i, source.OpCount(), getKey)
		added := *source.versions.get(uint32(i + 1))
		added.index = index
		if added.kind == kv.DeleteRange {
			l.addTombstone(added, source.deletedRanges[added.keyID])
		} else {
			l.addVersion(added, getKey(i), source.regions[added.region])
		}
	}
}

// Commit assigns index to every operation. Nothing may be added afterwards, and
// no snapshot may have been read before.
func (l *Layer) Commit(index uint64) { l.commitIndex = index }

func (l *Layer) addVersion(added version, key []byte, region *mapped.Region) {
	if len(l.regions) == 0 || l.regions[len(l.regions)-1] != region {
		l.regions = append(l.regions, region)
	}
	added.region = uint32(len(l.regions) - 1)
	if added.kind == kv.Put && added.space == kv.User {
		l.shapes.Add(key)
	} else if added.kind == kv.Put && added.space == kv.System && system.IsOverlayEntryKey(key) {
		l.shapes.Add(key[system.OverlayEntryPrefixSize:])
	}
	id := l.versions.allocate(1)
	added.keyID = l.keys.intern(added.space, key, chunk.HashKey(key))
	head := l.keys.getHead(added.keyID)
	added.previous, added.jump, added.depth, added.firstPut = head.Load(), id, 0, id
	if added.kind == kv.Restate {
		added.firstPut = l.skipRestatements(added.previous)
	}
	if added.previous == 0 {
		l.orders[added.space].newestKeyVersion.Store(id)
	} else {
		l.linkVersion(&added, key, id)
	}
	*l.versions.get(id) = added
	head.Store(id)
}

// linkVersion derives the fields of added that depend on its predecessor.
func (l *Layer) linkVersion(added *version, key []byte, id uint32) {
	previous := l.versions.get(added.previous)
	if added.kind == kv.Restate { // The Version of an item is a difference of depths, so this must not count.
		added.jump, added.depth = previous.jump, previous.depth
		return
	}
	added.jump, added.depth = added.previous, previous.depth+1
	target := l.versions.get(previous.jump)
	if previous.depth-target.depth == target.depth-l.versions.get(target.jump).depth {
		added.jump = target.jump
	}
	if changeID := l.skipRestatements(added.previous); changeID > l.tombstones[added.space].findVersion(key, id) {
		if change := l.versions.get(changeID); change.kind == kv.Put {
			added.firstPut = change.firstPut
		}
	}
}

// skipRestatements returns the newest put or delete of a key up to its version id, or 0. id may be 0.
func (l *Layer) skipRestatements(id uint32) uint32 {
	if id != 0 {
		if v := l.versions.get(id); v.kind == kv.Restate {
			return v.firstPut
		}
	}
	return id
}

func (l *Layer) addTombstone(added version, keys kv.Range) {
	if !keys.EndsAfter(keys.Start) {
		return
	}
	id := l.versions.allocate(1)
	added.keyID = uint32(len(l.deletedRanges))
	*l.versions.get(id) = added
	l.deletedRanges = append(l.deletedRanges, keys)
	l.tombstones[added.space].add(keys, id)
	l.tombstoneSize += int64(tombstoneOverhead + len(keys.Start) + len(keys.End))
}

// OpCount returns the number of recorded operations.
func (l *Layer) OpCount() int { return int(l.versions.last) }

// MemorySize estimates the bytes of anonymous memory in use.
func (l *Layer) MemorySize() int64 {
	return l.versions.sizeInBytes() + l.keys.words.sizeInBytes() + l.tombstoneSize +
		int64(8*len(*l.keys.slots.Load())+orderBytesPerKey*l.keys.count)
}

// EstimateMemory returns about how much op adds to MemorySize if its key is new.
func EstimateMemory(op *kv.Op) int64 {
	const slotBytesPerKey = 16 // The hash table is half full on average.
	size := int(unsafe.Sizeof(version{})) + len(op.Key)
	if op.Kind == kv.DeleteRange {
		return int64(size + tombstoneOverhead + len(op.End))
	}
	return int64(size + 4*keyHeaderWords + slotBytesPerKey + orderBytesPerKey)
}

// Snapshot returns the operations recorded so far.
func (l *Layer) Snapshot() Snapshot {
	return Snapshot{
		layer: l, regions: l.regions, deletedRanges: l.deletedRanges, shapes: l.shapes, limit: l.versions.last,
	}
}
