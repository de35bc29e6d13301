package delta

import (
	"unsafe"

	"github.com/hulvane/epilog/internal/model/kv"
	"github.com/hulvane/epilog/internal/store/chunk"
	"github.com/hulvane/epilog/internal/store/mapped"
)

// MaxPrefetchCount typical values fit in the first-level cache.
const MaxPrefetchCount = 16

// PrefetchValues speeds up imminent reads of the keys that have hashes. It skips
// hashes[i] if isFound[i] is set, and sets that if the layer probably has the key.
func (s *Snapshot) PrefetchValues(hashes []uint64, isFound []bool) {
	const typicalKeySize = 128
	var keyIDs, versionIDs [MaxPrefetchCount]uint32
	keys := &s.layer.keys
	for i, hash := range hashes {
		if isFound[i] {
			continue
		}
		keyIDs[i] = keys.findByHash(hash)
		if keyIDs[i] != 0 {
			isFound[i] = true
			mapped.PrefetchLines(unsafe.Pointer(keys.getHead(keyIDs[i])), typicalKeySize)
		}
	}
	for i, keyID := range keyIDs[:len(hashes)] {
		if keyID == 0 {
			continue
		}
		if id := keys.getHead(keyID).Load(); id != 0 && id <= s.limit {
			versionIDs[i] = id
			mapped.PrefetchLines(unsafe.Pointer(s.layer.versions.get(id)), int(unsafe.Sizeof(version{})))
		}
	}
	for _, id := range versionIDs[:len(hashes)] {
		if id == 0 {
			continue
		}
		if put := s.layer.versions.get(id); put.kind == kv.Put {
			mapped.PrefetchStart(s.getStoredBytes(put))
		}
	}
}

// findByHash returns the ID of the first key whose slot matches hash, or 0.
func (t *keyTable) findByHash(hash uint64) uint32 {
	slots := *t.slots.Load()
	for index := selectSlot(hash, len(slots)); ; index = (index + 1) & (len(slots) - 1) {
		if slot := slots[index].Load(); slot == 0 || slot>>32 == hash>>32 {
			return uint32(slot)
		}
	}
}

// PrefetchAhead is called before adding the key at index, of count keys that getKey returns. At every
// MaxPrefetchCount-th, it loads what adding the next ones reads. Each follows a chain of up
// to five cache misses, and advancing all chains one step at a time overlaps them.
func (l *Layer) PrefetchAhead(index, count int, getKey func(index int) []byte) {
	if index%MaxPrefetchCount != 0 {
		return
	}
	const typicalKeySize = 64
	var hashBuffer [MaxPrefetchCount]uint64
	var idBuffer [MaxPrefetchCount]uint32
	slots, hashes, ids := *l.keys.slots.Load(), hashBuffer[:min(MaxPrefetchCount, count-index)], idBuffer[:0]
	for i := range hashes {
		hashes[i] = chunk.HashKey(getKey(index + i))
		mapped.PrefetchLines(unsafe.Pointer(&slots[selectSlot(hashes[i], len(slots))]), 1)
	}
	for _, hash := range hashes {
		if keyID := l.keys.findByHash(hash); keyID != 0 {
			ids = append(ids, keyID)
			mapped.PrefetchLines(unsafe.Pointer(l.keys.getHead(keyID)), typicalKeySize+1)
		}
	}
	for i, keyID := range ids {
		ids[i] = l.keys.getHead(keyID).Load()
		mapped.PrefetchLines(unsafe.Pointer(&l.versions.get(ids[i]).jump), 1)
	}
	for range 2 { // linkVersion follows two jumps.
		for i, id := range ids {
			ids[i] = l.versions.get(id).jump
			mapped.PrefetchLines(unsafe.Pointer(&l.versions.get(ids[i]).jump), 1)
		}
	}
}
