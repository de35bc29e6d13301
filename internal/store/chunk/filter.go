package chunk

import "github.com/hulvane/epilog/internal/model/wire"

// filter has one word in memory for each bucket: a Bloom filter of the keys whose search starts there.
// A lookup passes several chunks, and this lets it skip 15 in 16 of those that lack the key.
//
// A chunk of format 3 stores its filter. That uses bits of the hash which the slots lack, so an absent
// key that passes it still has to match a slot's tag by a second chance before a record is read: one
// in 1,600 does. A chunk of format 2 derives its filter from the tags, and one absent key in 100 passes both.
type filter []uint64

const filterWordSize = 8

func getStoredFilterSize(itemCount int) int {
	return countBuckets(itemCount)*filterWordSize + checksumSize
}

// getStoredFilterBits is part of the format.
func getStoredFilterBits(hash uint64) uint64 {
	return 1<<(hash&63) | 1<<(hash>>6&63) | 1<<(hash>>12&63)
}

// appendFilter appends the filter of the keys that have hashes, and its checksum.
func appendFilter(data []byte, hashes []uint64) []byte {
	start, wordCount := len(data), countBuckets(len(hashes))
	data = append(data, make([]byte, wordCount*filterWordSize)...)
	for _, hash := range hashes {
		word := data[start+selectBucket(hash, wordCount)*filterWordSize:]
		littleEndian.PutUint64(word, littleEndian.Uint64(word)|getStoredFilterBits(hash))
	}
	return littleEndian.AppendUint32(data, wire.Checksum(data[start:]))
}

// readFilter copies a result of appendFilter, so that it needs no further verification. It returns nil for damage.
func readFilter(stored []byte) filter {
	size := len(stored) - checksumSize
	words := make(filter, size/filterWordSize)
	for i := range words {
		words[i] = littleEndian.Uint64(stored[i*filterWordSize:])
	}
	if wire.Checksum(stored[:size]) != littleEndian.Uint32(stored[size:]) {
		return nil
	}
	return words
}

// getDerivedFilterBits returns the two bits for tag, the part of a slot or hash above the offset.
func getDerivedFilterBits(tag uint32) uint64 { return 1<<(tag>>27) | 1<<(32+tag>>22&31) }

// deriveFilter verifies every bucket. A damaged one passes all keys, so that their lookups report it.
func (r *Reader) deriveFilter() filter {
	words := make(filter, len(r.buckets)/bucketSize)
	// A search continues past a full bucket, also from the last to the first. The second pass covers that.
	var following uint64
	for pass := range 2 {
		for index := len(words) - 1; index >= 0; index-- {
			bucket := r.getBucket(index)
			if pass == 0 {
				words[index] = r.summarizeBucket(bucket, index)
			}
			if isBucketFull(bucket) {
				words[index] |= following
			} else if pass == 1 {
				break
			}
			following = words[index]
		}
	}
	return words
}

func (r *Reader) summarizeBucket(bucket *[bucketSize]byte, index int) (word uint64) {
	if !isBucketIntact(bucket, index) {
		return ^uint64(0)
	}
	for slot := range slotsPerBucket {
		if entry := littleEndian.Uint32(bucket[4*slot:]); entry != 0 {
			word |= getDerivedFilterBits(entry &^ r.offsetMask)
		}
	}
	return word
}

// findBucket returns the first bucket of a search for hash, and false if the chunk lacks the key.
func (r *Reader) findBucket(hash uint64) (index int, mayContain bool) {
	if len(r.filter) == 0 {
		return 0, false
	}
	index = selectBucket(hash, len(r.filter))
	bits := getStoredFilterBits(hash)
	if r.isFilterDerived {
		bits = getDerivedFilterBits(uint32(hash) &^ r.offsetMask)
	}
	return index, r.filter[index]&bits == bits
}
