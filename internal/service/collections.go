package service

import (
	"cmp"
	"sync"

	"github.com/hulvane/epilog/internal/model/kv"
	"github.com/hulvane/epilog/internal/model/system"
)

// recordKeyPool keeps a Redis lookup of an absent key, which calls GetCollectionType, from allocating.
var recordKeyPool = sync.Pool{New: func() any { return new([]byte) }}

// GetCollectionType returns the type of the Redis name whose members are the keys under prefix, or "".
// It must be called inside Guard.
func (r *Read) GetCollectionType(name, prefix []byte) (system.CollectionType, error) {
	recordKey := recordKeyPool.Get().(*[]byte)
	defer recordKeyPool.Put(recordKey)
	*recordKey = append(append((*recordKey)[:0], system.Collections...), prefix...)
	// Format 2 added the separator to a name, so "a/" was only a key.
	isFormat2Name := len(system.FindFormat2Collection(prefix)) == len(name)+1
	item, found := r.view.GetItem(kv.System, *recordKey)
	if !found {
		if isFormat2Name && !system.IsMigrated(r.view) {
			return system.Untyped, r.Err() // The migration has yet to store this.
		}
		return "", r.Err()
	}
	collectionType, err := system.Collections.Decode(item)
	if collectionType == system.Untyped && !isFormat2Name {
		collectionType = ""
	}
	return collectionType, cmp.Or(r.Err(), err)
}

// MayHaveCollectionType is GetCollectionType for a write, which must work while the node refuses reads.
// It is true after an error too.
func (s *Service) MayHaveCollectionType(name, prefix []byte) bool {
	read := Read{view: s.store.Acquire()}
	defer read.Release()
	var collectionType system.CollectionType
	err := read.Guard(func() (err error) {
		collectionType, err = read.GetCollectionType(name, prefix)
		return err
	})
	return collectionType != "" || err != nil
}

// AcceptsCollectionTypes reports whether the leader knows system.Collections. One that writes
// format 2 would refuse the whole request.
func (s *Service) AcceptsCollectionTypes() bool {
	view := s.store.Acquire()
	defer view.Release()
	return view.Stamp().IsAfterSwitch()
}
