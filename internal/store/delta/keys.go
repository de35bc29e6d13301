package delta

import (
	"bytes"
	"sync/atomic"
	"unsafe"

	"github.com/hulvane/epilog/internal/model/kv"
	"github.com/hulvane/epilog/internal/store/mapped"
)

// keyTable interns keys. It supports one writer and lock-free readers.
type keyTable struct {
	// slots is an open-addressing hash table, at most 3/4 full. A slot holds the
	// upper half of the key's hash above its key ID, or 0.
	slots atomic.Pointer[[]atomic.Uint64]
	// slotRegions keeps every table mapped, since a reader may still use an old one.
	slotRegions []*mapped.Region
	// A key ID indexes words: the key's newest version ID, its length and space,
	// then its bytes.
	words arena[atomic.Uint32]
	count int
}

const (
	keyHeaderWords   = 2
	initialSlotCount = 64
)

func selectSlot(hash uint64, slotCount int) int { return int((hash >> 32) * uint64(slotCount) >> 32) }

func (t *keyTable) getKey(keyID uint32) []byte {
	key, _ := t.getKeyAndSpace(keyID)
	return key
}

func (t *keyTable) getKeyAndSpace(keyID uint32) ([]byte, kv.Space) {
	words := t.words.getFrom(keyID)
	descriptor := words[1].Load()
	size := 4*keyHeaderWords + descriptor/SpaceCount
	return unsafe.Slice((*byte)(unsafe.Pointer(&words[0])), size)[4*keyHeaderWords:], kv.Space(descriptor % SpaceCount)
}

// getHead returns the cell that holds the newest version ID of a key.
func (t *keyTable) getHead(keyID uint32) *atomic.Uint32 { return t.words.get(keyID) }

// find returns the ID of key, or 0.
func (t *keyTable) find(space kv.Space, key []byte, hash uint64) uint32 {
	slots := *t.slots.Load()
	for index := selectSlot(hash, len(slots)); ; index = (index + 1) & (len(slots) - 1) {
		slot := slots[index].Load()
		if slot == 0 {
			return 0
		}
		if slot>>32 == hash>>32 {
			candidate, candidateSpace := t.getKeyAndSpace(uint32(slot))
			if candidateSpace == space && bytes.Equal(candidate, key) {
				return uint32(slot)
			}
		}
	}
}

// intern returns the ID of key, adding a copy of it if necessary.
func (t *keyTable) intern(space kv.Space, key []byte, hash uint64) uint32 {
	if keyID := t.find(space, key, hash); keyID != 0 {
		return keyID
	}
	keyID := t.words.allocate(keyHeaderWords + (len(key)+3)/4)
	t.getHead(keyID).Store(0)
	t.words.get(keyID + 1).Store(uint32(len(key))*SpaceCount + uint32(space))
	copy(t.getKey(keyID), key)
	t.count++
	if 4*t.count > 3*len(*t.slots.Load()) {
		t.growSlots()
	}
	insertSlot(*t.slots.Load(), hash>>32<<32|uint64(keyID))
	return keyID
}

// growSlots doubles the hash table. Slots are ordered by hash, so it reads and
// writes sequentially.
func (t *keyTable) growSlots() {
	old := *t.slots.Load()
	slots := allocateSlice[atomic.Uint64](&t.slotRegions, 2*len(old))
	clear(slots)
	for i := range old {
		if slot := old[i].Load(); slot != 0 {
			insertSlot(slots, slot)
		}
	}
	t.slots.Store(&slots)
}

func insertSlot(slots []atomic.Uint64, slot uint64) {
	index := selectSlot(slot, len(slots))
	for slots[index].Load() != 0 {
		index = (index + 1) & (len(slots) - 1)
	}
	slots[index].Store(slot)
}
