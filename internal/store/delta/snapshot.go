package delta

import (
	"cmp"
	"fmt"
	"sort"
	"unsafe"

	"github.com/hulvane/epilog/internal/model/kv"
	"github.com/hulvane/epilog/internal/model/wire"
	"github.com/hulvane/epilog/internal/store/chunk"
	"github.com/hulvane/epilog/internal/store/codec"
	"github.com/hulvane/epilog/internal/store/keyshape"
	"github.com/hulvane/epilog/internal/store/mapped"
)

// State is what a layer knows about a key.
type State uint8

const (
	// Unchanged means that older layers decide.
	Unchanged State = iota
	// Deleted means that the key is absent.
	Deleted
	// Recreated means that the key was deleted, then put.
	Recreated
	// Updated means that the key was only put. If it exists in older layers, its
	// CreateIndex and Version continue from there.
	Updated
)

// Snapshot is an immutable prefix of a Layer. It is safe for concurrent use.
// Returned bytes are valid while the Snapshot is reachable.
type Snapshot struct {
	layer         *Layer
	regions       []*mapped.Region
	limit         uint32 // The newest visible version ID.
	shapes        keyshape.Set
	deletedRanges []kv.Range
}

// Rewind returns the operations of s up to and including index.
func (s Snapshot) Rewind(index uint64) Snapshot {
	s.limit = uint32(sort.Search(int(s.limit), func(i int) bool {
		return s.getIndex(s.layer.versions.get(uint32(i+1))) > index
	}))
	return s
}

func (s *Snapshot) getIndex(v *version) uint64 { return cmp.Or(s.layer.commitIndex, v.index) }

// findNewestVersion returns the newest version of a key whose ID is at most limit, or 0.
func (l *Layer) findNewestVersion(keyID, limit uint32) uint32 {
	id := l.keys.getHead(keyID).Load()
	for id > limit {
		if newer := l.versions.get(id); newer.jump > limit && newer.jump != id {
			id = newer.jump
		} else {
			id = newer.previous
		}
	}
	return id
}

// findVisibleVersion returns the newest version of a key in s, or 0. keyID may be 0.
func (s *Snapshot) findVisibleVersion(keyID uint32) uint32 {
	if keyID == 0 {
		return 0
	}
	return s.layer.findNewestVersion(keyID, s.limit)
}

// findPut returns the visible put of key, whose newest version is id, or else Unchanged or Deleted.
func (s *Snapshot) findPut(space kv.Space, key []byte, id uint32) (*version, State) {
	id = s.layer.skipRestatements(id)
	if tombstones := &s.layer.tombstones[space]; tombstones.hasVersionAfter(id) &&
		tombstones.findVersion(key, s.limit) > id {
		return nil, Deleted
	}
	if id == 0 {
		return nil, Unchanged
	}
	if found := s.layer.versions.get(id); found.kind == kv.Put {
		return found, Updated
	}
	return nil, Deleted
}

func (s *Snapshot) getStoredBytes(put *version) []byte {
	if put.size == 0 {
		return []byte{}
	}
	end := put.offset + put.size
	return s.regions[put.region].Data[put.offset:end:end]
}

func (s *Snapshot) readValue(put *version) (codec.Value, error) {
	data := s.getStoredBytes(put)
	mapped.PrefetchStart(data)
	if wire.Checksum(data) != put.checksum {
		return codec.Value{}, fmt.Errorf("verify delta value of index %d: %w", s.getIndex(put), mapped.ErrCorrupt)
	}
	return codec.Plain(data), nil
}

// Shapes covers the user keys that the snapshot puts. The result must not be modified.
func (s *Snapshot) Shapes() *keyshape.Set { return &s.shapes }

// PrefetchKey speeds up an imminent read of the key that has hash.
func (s *Snapshot) PrefetchKey(hash uint64) {
	slots := *s.layer.keys.slots.Load()
	mapped.PrefetchLines(unsafe.Pointer(&slots[selectSlot(hash, len(slots))]), 1)
}

// MayHaveKey reports false if the layer neither puts nor individually deletes the key that has hash.
func (s *Snapshot) MayHaveKey(hash uint64) bool { return s.layer.keys.findByHash(hash) != 0 }

// GetValue returns the value of key, whose chunk.HashKey is hash. It reports
// Updated for a Recreated key too.
func (s *Snapshot) GetValue(
	space kv.Space, key []byte, hash uint64,
) (value codec.Value, modIndex uint64, state State, err error) {
	put, state := s.findPut(space, key, s.findVisibleVersion(s.layer.keys.find(space, key, hash)))
	if put == nil {
		return codec.Value{}, 0, state, nil
	}
	value, err = s.readValue(put)
	return value, s.getIndex(put), state, err
}

// MergeItem adds this layer's puts of item.Key, whose chunk.HashKey is hash, to
// item. Callers start with a zero Version and visit layers from newest to oldest
// until one reports Deleted or Recreated.
func (s *Snapshot) MergeItem(space kv.Space, hash uint64, item *chunk.Record) (State, error) {
	return s.mergeItem(space, s.layer.keys.find(space, item.Key, hash), item)
}

func (s *Snapshot) mergeItem(space kv.Space, keyID uint32, item *chunk.Record) (state State, err error) {
	id := s.findVisibleVersion(keyID)
	// The newest put or restatement in any layer has the attributes.
	if id != 0 && item.Version == 0 && !item.IsRestated {
		newest := s.layer.versions.get(id)
		item.Attributes, item.IsRestated = newest.getAttributes(), newest.kind == kv.Restate
	}
	put, state := s.findPut(space, item.Key, id)
	if put == nil {
		return state, nil
	}
	if item.Version == 0 {
		item.ModIndex = s.getIndex(put)
		item.Value, err = s.readValue(put)
	}
	first := s.layer.versions.get(put.firstPut)
	item.CreateIndex = s.getIndex(first)
	item.Version += uint64(put.depth-first.depth) + 1
	followsDelete := s.layer.skipRestatements(first.previous) != 0
	if followsDelete || s.layer.tombstones[space].findVersion(item.Key, put.firstPut) != 0 {
		state = Recreated
	}
	return state, err
}

// FindDeletedRange returns a range around key in which older layers are hidden.
func (s *Snapshot) FindDeletedRange(space kv.Space, key []byte) (kv.Range, bool) {
	found := s.layer.tombstones[space].findSpan(key, s.limit)
	return found.Range, found.tombstone != nil
}

// MayChange reports false only if no operation affects keys.
func (s *Snapshot) MayChange(space kv.Space, keys kv.Range) bool {
	return len(s.layer.tombstones[space].findOverlaps(keys)) > 0 || s.NewCursor(space, keys, false).IsValid()
}
