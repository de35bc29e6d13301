package archive

import (
	"encoding/binary"
	"math/bits"
	"slices"
	"sort"

	"github.com/cespare/xxhash/v2"

	"github.com/hulvane/epilog/internal/model/block"
	"github.com/hulvane/epilog/internal/model/kv"
	"github.com/hulvane/epilog/internal/model/wire"
)

// A table describes some segments, and maps the hash of each key that they change to the pages that change it.
// A segment starts with its own table. An index is only a table, of many segments.

// posting has a key's hash in its high bits, and the number of a page in the others. Pages are numbered through
// all segments of a table. With 40 bits of hash, one lookup in 60,000 of the largest table reads a needless page.
type posting = uint64

const (
	pageNumberBits = 24
	pageNumberMask = 1<<pageNumberBits - 1
	// postingsPerBucket makes a lookup read about 12 KiB.
	postingsPerBucket = 2048
)

func hashKey(key []byte) posting { return xxhash.Sum64(key) &^ pageNumberMask }

// hashRangePrefix gives the range deletions under a prefix another hash than the key that equals it.
func hashRangePrefix(prefix []byte) posting { return ^xxhash.Sum64(prefix) &^ pageNumberMask }

// findRangePrefix returns a long prefix of all of keys. A lookup finds a range deletion by the prefixes of its key.
func findRangePrefix(keys kv.Range) []byte {
	common := kv.FindCommonPrefix(keys.Start, keys.End)
	if len(common) < len(keys.Start) && kv.PrefixRange(keys.Start[:len(common)+1]).Covers(keys) {
		return keys.Start[:len(common)+1]
	}
	return common
}

// segmentInfo describes a segment: consecutive blocks, divided into pages.
type segmentInfo struct {
	object
	// The blocks follow previous, and end at last.
	previous, last block.Position
	firstTime      int64
	pages          []pageInfo
	// rangePrefixLengths has the length of each findRangePrefix, so that a lookup hashes only those prefixes.
	rangePrefixLengths []uint64
	stagingRecords     []stagingRecord
}

type pageInfo struct {
	// The offset of extent counts from the end of the segment's table.
	extent
	lastSequence uint64
}

// stagingKey names a large transaction within a history. A change of term aborts it.
type stagingKey struct{ term, id uint64 }

// stagingRecord locates a fragment or the commit of a large transaction.
//
// The postings of its keys name the pages of its fragments, which may precede the commit by many segments. A reader
// joins them by these records. So a segment depends on no earlier one, and a restarted archiver needs no state.
type stagingRecord struct {
	stagingKey
	// ordinal is the index in the Fragments or the Transactions of the block with sequence.
	sequence, ordinal uint64
	isCommit          bool
	// fragmentCount is set for a commit, and the two others for a fragment.
	fragmentCount           uint64
	hasOps, hasPartialValue bool
}

// findPage returns the index of the page that has the block with sequence, or len(s.pages) if s ends before it.
func (s *segmentInfo) findPage(sequence uint64) int {
	return sort.Search(len(s.pages), func(i int) bool { return s.pages[i].lastSequence >= sequence })
}

// table is the decoded header of a segment or an index.
type table struct {
	object
	segments []segmentInfo
	// The number of buckets is a power of two, and the high bits of a posting select one.
	buckets []extent
	// cached holds the first bytes of the object.
	cached []byte
}

func selectBucket(hash posting, bucketCount int) int {
	return int(hash >> (64 - bits.TrailingZeros(uint(bucketCount))))
}

// encodeTable returns the name and the bytes of a table of segments, which are ordered by their last positions.
// It sorts postings.
func encodeTable(kind kind, segments []segmentInfo, postings []posting) (object, []byte) {
	slices.Sort(postings)
	postings = slices.Compact(postings)
	buckets := make([]extent, 1<<bits.Len(uint(len(postings)/(2*postingsPerBucket))))
	body := make([]byte, 0, 7*len(postings))
	for i := range buckets {
		start, previous := len(body), posting(0)
		for ; len(postings) > 0 && selectBucket(postings[0], len(buckets)) == i; postings = postings[1:] {
			body, previous = binary.AppendUvarint(body, postings[0]-previous), postings[0]
		}
		buckets[i] = extent{size: int64(len(body) - start), checksum: wire.Checksum(body[start:])}
	}
	header := encodeHeader(wire.AppendList(wire.AppendList(nil, segments, appendSegmentInfo), buckets, appendExtent))
	var maxTime int64
	for i := range segments {
		maxTime = max(maxTime, segments[i].time)
	}
	last := segments[len(segments)-1].last
	return newObject(kind, last, maxTime, header, int64(len(header)+len(body))), append(header, body...)
}

func appendExtent(buffer []byte, part *extent) []byte {
	return binary.LittleEndian.AppendUint32(wire.AppendUvarints(buffer, uint64(part.size)), part.checksum)
}

func appendSegmentInfo(buffer []byte, s *segmentInfo) []byte {
	buffer = block.AppendPosition(block.AppendPosition(buffer, s.previous), s.last)
	buffer = wire.AppendUvarints(buffer, uint64(s.firstTime), uint64(s.time), uint64(s.headerSize))
	buffer = appendExtent(buffer, &extent{size: s.tableSize, checksum: s.headerChecksum})
	buffer = wire.AppendList(buffer, s.pages, func(buffer []byte, page *pageInfo) []byte {
		return wire.AppendUvarints(appendExtent(buffer, &page.extent), page.lastSequence-s.previous.Sequence)
	})
	buffer = wire.AppendUvarints(buffer, uint64(len(s.rangePrefixLengths)))
	buffer = wire.AppendUvarints(buffer, s.rangePrefixLengths...)
	return wire.AppendList(buffer, s.stagingRecords, func(buffer []byte, r *stagingRecord) []byte {
		buffer = wire.AppendUvarints(buffer, r.term, r.id, r.sequence, r.ordinal, r.fragmentCount)
		return wire.AppendBool(wire.AppendBool(wire.AppendBool(buffer, r.isCommit), r.hasOps), r.hasPartialValue)
	})
}

// decodeTable decodes the header of source.
func decodeTable(source object, header []byte) (*table, error) {
	const minSegmentInfoSize, minExtentSize = 80, 5
	content, err := decodeHeader(header)
	if err != nil {
		return nil, err
	}
	reader := wire.NewReader(content)
	decoded := &table{
		object: source, segments: wire.ReadList(reader, minSegmentInfoSize, readSegmentInfo),
		buckets: wire.ReadList(reader, minExtentSize, readExtentFields),
	}
	offset := source.headerSize
	for i := range decoded.buckets {
		decoded.buckets[i].offset, offset = offset, offset+decoded.buckets[i].size
	}
	if len(decoded.segments) == 0 || bits.OnesCount(uint(len(decoded.buckets))) != 1 || offset != source.tableSize {
		reader.Failf("%d segments and %d buckets end at byte %d, expected a table of %d bytes", len(decoded.segments),
			len(decoded.buckets), offset, source.tableSize)
	} else if source.kind == kindSegment { // A header cannot hold its own size and checksum.
		decoded.segments[0].object = source
	}
	return decoded, reader.Finish()
}

func readExtentFields(reader *wire.Reader) extent {
	size := reader.Uvarint()
	if size > maxReadSize {
		reader.Failf("a part has %d bytes, over the limit of %d", size, maxReadSize)
	}
	return extent{size: int64(size), checksum: reader.Uint32()}
}

func readSegmentInfo(reader *wire.Reader) segmentInfo {
	const minPageInfoSize, minStagingRecordSize = 6, 8
	s := segmentInfo{previous: block.ReadPosition(reader), last: block.ReadPosition(reader)}
	s.firstTime = int64(reader.Uvarint())
	s.object = newObject(kindSegment, s.last, int64(reader.Uvarint()), nil, 0)
	s.headerSize = int64(reader.Uvarint())
	ownTable := readExtentFields(reader)
	s.tableSize, s.headerChecksum = ownTable.size, ownTable.checksum
	offset, lastSequence := int64(0), s.previous.Sequence
	s.pages = wire.ReadList(reader, minPageInfoSize, func(reader *wire.Reader) pageInfo {
		page := pageInfo{extent: readExtentFields(reader), lastSequence: s.previous.Sequence + reader.Uvarint()}
		if page.lastSequence <= lastSequence {
			reader.Failf("a page ends at block %d, expected one after %d", page.lastSequence, lastSequence)
		}
		page.offset, offset, lastSequence = offset, offset+page.size, page.lastSequence
		return page
	})
	if len(s.pages) == 0 || lastSequence != s.last.Sequence {
		reader.Failf("%d pages end at block %d, expected %d", len(s.pages), lastSequence, s.last.Sequence)
	}
	s.rangePrefixLengths = wire.ReadList(reader, 1, (*wire.Reader).Uvarint)
	s.stagingRecords = wire.ReadList(reader, minStagingRecordSize, func(reader *wire.Reader) stagingRecord {
		record := stagingRecord{
			stagingKey: stagingKey{term: reader.Uvarint(), id: reader.Uvarint()},
			sequence:   reader.Uvarint(), ordinal: reader.Uvarint(), fragmentCount: reader.Uvarint(),
			isCommit: reader.Bool(), hasOps: reader.Bool(), hasPartialValue: reader.Bool(),
		}
		if record.sequence <= s.previous.Sequence || record.sequence > s.last.Sequence {
			reader.Failf("a staging record names block %d, which is outside its segment", record.sequence)
		}
		return record
	})
	return s
}

// appendPostings decodes a bucket of a table that has pageCount pages.
func appendPostings(postings []posting, bucket []byte, pageCount int) ([]posting, error) {
	reader := wire.NewReader(bucket)
	for current := posting(0); reader.Len() > 0 && reader.Err() == nil; {
		if current += reader.Uvarint(); int(current&pageNumberMask) >= pageCount {
			reader.Failf("a posting names page %d of %d", current&pageNumberMask, pageCount)
		}
		postings = append(postings, current)
	}
	return postings, reader.Finish()
}

// pageReference names a page.
type pageReference struct {
	segment *segmentInfo
	index   int
}

// listPages returns the pages of t by their numbers.
func (t *table) listPages() (pages []pageReference) {
	for i := range t.segments {
		for index := range t.segments[i].pages {
			pages = append(pages, pageReference{&t.segments[i], index})
		}
	}
	return pages
}
