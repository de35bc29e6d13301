package input

import (
	"fmt"
	"hash/maphash"
	"slices"
	"time"

	"github.com/hulvane/epilog/internal/cli/textfile"
)

// duplicateFinder finds the keys that a stream gives two values. The stream may be larger
// than memory, so it keeps 16 bytes for each entry and no text, and it names lines instead of keys.
type duplicateFinder struct {
	seed maphash.Seed
	// partitions is indexed by the first byte of keyHash. Growing one copies only a small part of the digests.
	partitions [256][]entryDigest
	// A position numbers the lines of all files in sequence. fileOffsets holds the position before each file.
	fileOffsets []uint32
	maxPosition uint32
	// now is the time from which lifetimes count. firstLifetime is that of the first entry.
	now           time.Time
	firstLifetime time.Duration
	// latest is indexed by keyHash. It is nil while all entries have one lifetime, so that none can shorten another.
	latest map[uint64]latestValue
}

// latestValue is the last value of a key, and the longest lifetime that the key has had with it.
type latestValue struct {
	valueHash uint32
	// lifetime is in nanoseconds, and exact to 6 ms in a day.
	lifetime float32
}

type entryDigest struct {
	keyHash             uint64
	valueHash, position uint32
}

// addEntry must be called with the files in order. It returns false for an entry that must be left out,
// because it repeats the value of its key with an earlier expiry.
func (f *duplicateFinder) addEntry(entry Entry, at location) (isKept bool) {
	lifetime := computeLifetime(&entry, f.now)
	if len(f.fileOffsets) == 0 {
		f.firstLifetime = lifetime
	} else if f.latest == nil && lifetime != f.firstLifetime {
		f.indexDigests()
	}
	for len(f.fileOffsets) <= at.file {
		f.fileOffsets = append(f.fileOffsets, f.maxPosition)
	}
	digest := entryDigest{
		keyHash: maphash.String(f.seed, entry.Key), valueHash: uint32(maphash.String(f.seed, entry.Value)),
		position: f.fileOffsets[at.file] + uint32(at.line),
	}
	if f.latest != nil {
		added := latestValue{digest.valueHash, float32(lifetime)}
		if last, found := f.latest[digest.keyHash]; found && last.valueHash == added.valueHash &&
			last.lifetime > added.lifetime {
			return false
		}
		f.latest[digest.keyHash] = added
	}
	f.maxPosition = max(f.maxPosition, digest.position)
	partition := &f.partitions[digest.keyHash>>56]
	*partition = append(*partition, digest)
	return true
}

// indexDigests fills latest from the entries so far, which all have firstLifetime.
func (f *duplicateFinder) indexDigests() {
	f.latest = map[uint64]latestValue{}
	for _, digests := range f.partitions {
		for _, digest := range digests {
			f.latest[digest.keyHash] = latestValue{digest.valueHash, float32(f.firstLifetime)}
		}
	}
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
			if !isRepeated || earlier.valueHash == later.valueHash {
				continue
			}
			if result.count++; result.count == 1 || later.position < replacement {
				replaced, replacement = earlier.position, later.position
			}
		}
	}
	if result.count > 0 {
		earlier, later := f.findLocation(replaced), f.findLocation(replacement)
		result.text = fmt.Sprintf("%s: line %d: duplicate key, also on %s with another value; the last wins",
			describePath(paths[later.file]), later.line, earlier.describeFrom(later, paths))
	}
	return result
}

func (f *duplicateFinder) findLocation(position uint32) location {
	nextFile, _ := slices.BinarySearch(f.fileOffsets, position)
	file := max(nextFile-1, 0)
	return location{file: file, line: int(position - f.fileOffsets[file])}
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
