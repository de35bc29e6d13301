package input

import (
	"fmt"
	"hash/maphash"
	"slices"

	"github.com/hulvane/epilog/internal/cli/textfile"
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
	lastByKeyHash := make(map[uint64]int32, len(f.partitions[0]))
	for _, digests := range f.partitions {
		clear(lastByKeyHash)
		for i, later := range digests {
			last, isRepeated := lastByKeyHash[later.keyHash]
			lastByKeyHash[later.keyHash] = int32(i)
			earlier := digests[last]
			if !isRepeated || earlier.contentHash == later.contentHash {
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

// refuseReplacements returns a function that calls visit, unless the entry gives an earlier key another value.
//
// HAProxy answers with the first line of a key, and a stream would store the last. duplicateFinder finds that only at
// the end, when the wrong value is already written. This takes a map of digests, so only HAProxy's maps use it.
func refuseReplacements(visit func(entry Entry, line int) error) func(entry Entry, line int) error {
	type firstEntry struct{ valueHash, line uint32 }
	seed, byKeyHash := maphash.MakeSeed(), map[uint64]firstEntry{}
	return func(entry Entry, line int) error {
		keyHash, valueHash := maphash.String(seed, entry.Key), uint32(maphash.String(seed, entry.Value))
		if first, isRepeated := byKeyHash[keyHash]; !isRepeated {
			byKeyHash[keyHash] = firstEntry{valueHash, uint32(line)}
		} else if first.valueHash != valueHash {
			return textfile.Errorf(line, "duplicate key %.200q, first on line %d, has two values; HAProxy uses "+
				"the first, so remove this line", entry.Key, first.line)
		}
		return visit(entry, line)
	}
}
