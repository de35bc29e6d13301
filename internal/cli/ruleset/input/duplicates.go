package input

import (
	"cmp"
	"fmt"
	"hash/maphash"
	"slices"
)

// duplicateFinder finds the keys that a stream gives two values or expiries. The stream may be larger
// than memory, so it keeps 16 bytes for each entry and no text, and it names lines instead of keys.
type duplicateFinder struct {
	seed maphash.Seed
	// partitions is indexed by the first byte of keyHash. Growing one copies only a small part of the digests.
	partitions [256][]entryDigest
	// A position numbers the lines of all files in sequence. fileOffsets holds the position before each file.
	fileOffsets []uint32
	maxPosition uint32
}

type entryDigest struct {
	keyHash               uint64
	contentHash, position uint32
}

// addEntry must be called with the files in order.
func (f *duplicateFinder) addEntry(entry Entry, at location) {
	for len(f.fileOffsets) <= at.file {
		f.fileOffsets = append(f.fileOffsets, f.maxPosition)
	}
	digest := entryDigest{
		keyHash: maphash.String(f.seed, entry.Key), contentHash: uint32(maphash.Comparable(f.seed, entry)),
		position: f.fileOffsets[at.file] + uint32(at.line),
	}
	f.maxPosition = max(f.maxPosition, digest.position)
	partition := &f.partitions[digest.keyHash>>56]
	*partition = append(*partition, digest)
}

// describeReplacements returns the notice of the entries that replaced a different one. Its count may be 0.
func (f *duplicateFinder) describeReplacements(paths []string) (result notice) {
	var replaced, replacement uint32
	for _, digests := range f.partitions {
		slices.SortStableFunc(digests, func(a, b entryDigest) int { return cmp.Compare(a.keyHash, b.keyHash) })
		for i := 1; i < len(digests); i++ {
			earlier, later := digests[i-1], digests[i]
			if earlier.keyHash != later.keyHash || earlier.contentHash == later.contentHash {
				continue
			}
			if result.count++; result.count == 1 || later.position < replacement {
				replaced, replacement = earlier.position, later.position
			}
		}
	}
	if result.count > 0 {
		earlier, later := f.findLocation(replaced), f.findLocation(replacement)
		result.text = fmt.Sprintf("%s: line %d: duplicate key, also on %s with another value or expiry; the last wins",
			describePath(paths[later.file]), later.line, earlier.describeFrom(later, paths))
	}
	return result
}

func (f *duplicateFinder) findLocation(position uint32) location {
	nextFile, _ := slices.BinarySearch(f.fileOffsets, position)
	file := max(nextFile-1, 0)
	return location{file, int(position - f.fileOffsets[file])}
}
