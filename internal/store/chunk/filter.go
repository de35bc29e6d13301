package chunk

// filter has one word in memory for each bucket: a Bloom filter of the tags that a search from that
// bucket can meet. A lookup passes up to four chunks, and this lets it skip most of those
// that lack the key without touching their pages.
type filter []uint64

// getFilterBits returns the two bits for tag, the part of a slot or hash above the offset.
func getFilterBits(tag uint32) uint64 { return 1<<(tag>>27) | 1<<(32+tag>>22&31) }

// buildFilter verifies every bucket. A damaged one passes all keys, so that their lookups report it.
func (r *Reader) buildFilter() filter {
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
			word |= getFilterBits(entry &^ r.offsetMask)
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
	bits := getFilterBits(uint32(hash) &^ r.offsetMask)
	return index, r.filter[index]&bits == bits
}
