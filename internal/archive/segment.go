package archive

import (
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/hulvane/epilog/internal/model/block"
	"github.com/hulvane/epilog/internal/model/kv"
	"github.com/hulvane/epilog/internal/model/wire"
)

const (
	// A query reads and decodes a page for each change. The count bounds the decoding if the values are short.
	targetPageSize, targetPagePostingCount = 128 << 10, 2048
	// A segment ends at either limit, so that an import neither fills the archiver's memory nor delays an upload.
	maxSegmentSize, maxSegmentPostingCount = 8 << 20, 1 << 20
)

// segmentBuilder collects consecutive blocks.
type segmentBuilder struct {
	decoder  *block.Decoder
	info     segmentInfo
	postings []posting
	// firstPagePosting is the index in postings at which the last page starts.
	firstPagePosting int
	// pages holds each block after its length.
	pages []byte
	// firstElapsed is that of the first block.
	firstElapsed int64
}

func (b *segmentBuilder) isEmpty() bool { return len(b.pages) == 0 }

func (b *segmentBuilder) isPageFull() bool {
	return b.info.pages[len(b.info.pages)-1].size >= targetPageSize ||
		len(b.postings)-b.firstPagePosting >= targetPagePostingCount
}

// endsBefore reports whether next belongs to another segment.
//
// Segments end where the log's own clock crosses a multiple of interval, not by the archiver's timer. Two archivers
// then write the same bytes under the same name, and the archive holds them once. A boundary counts only
// once the segment has minSpan of log.
func (b *segmentBuilder) endsBefore(next *block.Block, interval, minSpan time.Duration) bool {
	isFull := len(b.pages) >= maxSegmentSize || len(b.postings) >= maxSegmentPostingCount
	isDue := next.Elapsed/int64(interval) != b.firstElapsed/int64(interval) &&
		(minSpan == 0 || next.Elapsed-b.firstElapsed >= int64(minSpan))
	return !b.isEmpty() && (isFull || isDue)
}

// addBlock appends next, which must follow the last block. It changes nothing if it fails.
func (b *segmentBuilder) addBlock(next *block.Block) error {
	if b.decoder == nil {
		b.decoder = block.NewDecoder()
	}
	body, err := b.decoder.DecodeBody(next)
	if err != nil {
		return err
	}
	if b.isEmpty() {
		b.info.previous, b.info.firstTime, b.firstElapsed = next.Previous(), next.Time, next.Elapsed
	}
	if b.isEmpty() || b.isPageFull() {
		b.firstPagePosting = len(b.postings)
		b.info.pages = append(b.info.pages, pageInfo{extent: extent{offset: int64(len(b.pages))}})
	}
	page, start := &b.info.pages[len(b.info.pages)-1], len(b.pages)
	b.pages = wire.AppendBytes(b.pages, next.Bytes())
	page.size, page.checksum = int64(len(b.pages))-page.offset, wire.ExtendChecksum(page.checksum, b.pages[start:])
	page.lastSequence, b.info.last, b.info.time = next.Sequence, next.Position(), max(b.info.time, next.Time)
	for i, fragment := range body.Fragments {
		b.addPostings(fragment.Ops)
		b.info.stagingRecords = append(b.info.stagingRecords, stagingRecord{
			stagingKey: stagingKey{next.Term, fragment.StagingID}, sequence: next.Sequence, ordinal: uint64(i),
			hasOps: len(fragment.Ops) > 0, hasPartialValue: len(fragment.PartialValue) > 0,
		})
	}
	for i := range body.Transactions {
		transaction := &body.Transactions[i]
		if !transaction.Modifies {
			continue
		}
		b.addPostings(transaction.Ops)
		if staged := transaction.Staged; staged != nil {
			b.info.stagingRecords = append(b.info.stagingRecords, stagingRecord{
				stagingKey: stagingKey{next.Term, staged.ID}, sequence: next.Sequence, ordinal: uint64(i),
				isCommit: true, fragmentCount: staged.FragmentCount,
			})
		}
	}
	return nil
}

func (b *segmentBuilder) addPostings(ops []kv.Op) {
	pageNumber := posting(len(b.info.pages) - 1)
	for i := range ops {
		switch changed, isFound := findSubject(&ops[i]); {
		case !isFound:
		case !changed.isRange:
			b.postings = append(b.postings, hashKey(changed.keys.Start)|pageNumber)
		default:
			prefix := findRangePrefix(changed.keys)
			b.postings = append(b.postings, hashRangePrefix(prefix)|pageNumber)
			if !slices.Contains(b.info.rangePrefixLengths, uint64(len(prefix))) {
				b.info.rangePrefixLengths = append(b.info.rangePrefixLengths, uint64(len(prefix)))
			}
		}
	}
}

// encode returns the name and the bytes of the segment.
func (b *segmentBuilder) encode() (object, []byte) {
	name, encoded := encodeTable(kindSegment, []segmentInfo{b.info}, slices.Clone(b.postings))
	return name, append(encoded, b.pages...)
}

func (b *segmentBuilder) reset() {
	*b = segmentBuilder{decoder: b.decoder, postings: b.postings[:0], pages: b.pages[:0]}
}

// parseBlocks decodes a page, or the payload of a follower.FrameBlocks.
func parseBlocks(encoded []byte) (blocks []*block.Block, err error) {
	for reader := wire.NewReader(encoded); reader.Len() > 0; {
		parsed, err := block.Parse(reader.Bytes())
		if err != nil {
			return nil, err
		} else if len(blocks) > 0 && !parsed.Follows(blocks[len(blocks)-1].Position()) {
			return nil, fmt.Errorf("block %d does not follow the block before it", parsed.Sequence)
		}
		blocks = append(blocks, parsed)
	}
	return blocks, nil
}

// readPages returns the blocks of the pages of segment from first up to, but excluding, end.
func (a *Archive) readPages(ctx context.Context, segment *segmentInfo, first, end int) ([]*block.Block, error) {
	start, last := segment.pages[first].offset, segment.pages[end-1]
	data, err := a.readBytes(ctx, segment.object, segment.tableSize+start, last.offset+last.size-start)
	if err != nil {
		return nil, err
	}
	for _, page := range segment.pages[first:end] {
		page.offset -= start
		if _, err := a.readExtent(ctx, segment.object, page.extent, data); err != nil {
			return nil, err
		}
	}
	blocks, err := parseBlocks(data)
	if err == nil && (len(blocks) == 0 || blocks[len(blocks)-1].Sequence != last.lastSequence) {
		err = fmt.Errorf("a page does not end at block %d", last.lastSequence)
	}
	return blocks, a.wrapDamage(segment.object, err)
}
