package archive

import (
	"context"
	"errors"
	"log/slog"
	"slices"

	"github.com/hulvane/epilog/internal/model/block"
)

// levels has the kinds of table. One of a level merges consecutive tables of the level before, which stay.
//
// Invariant: the tables of a level cover all those of the level before, up to the position of their last. So a
// reader lists each level only from there, and a day of log is 17 large indexes and at most 62 other tables.
var levels = []kind{kindSegment, kindSmallIndex, kindLargeIndex}

const (
	// An index merges mergedTableCount tables, or fewer that have maxMergedSize. That bounds the archiver's memory.
	mergedTableCount = 32
	maxMergedSize    = 64 << 20
	// maxCachedTableSize costs less to read whole than a second request does.
	maxCachedTableSize = 128 << 10
)

// listTables returns the fewest tables that cover the log beyond after, ordered by position.
func (a *Archive) listTables(ctx context.Context, after block.Position) (tables []object, err error) {
	for _, level := range slices.Backward(levels) {
		listed, err := a.listObjects(ctx, level, after)
		if err != nil {
			return nil, err
		} else if len(listed) > 0 {
			tables, after = append(tables, listed...), getLast(listed).position
		}
	}
	return tables, nil
}

// readTable reads the header of source, and also the buckets if the whole table has at most maxCachedSize.
func (a *Archive) readTable(ctx context.Context, source object, maxCachedSize int64) (_ *table, err error) {
	var cached []byte
	if source.tableSize <= maxCachedSize {
		if cached, err = a.readBytes(ctx, source, 0, source.tableSize); err != nil {
			return nil, err
		}
	}
	header, err := a.readExtent(ctx, source, source.getHeaderExtent(), cached)
	if err != nil {
		return nil, err
	}
	decoded, err := decodeTable(source, header)
	if err != nil {
		return nil, a.wrapDamage(source, err)
	}
	decoded.cached = cached
	return decoded, nil
}

func (a *Archive) readBucket(
	ctx context.Context, postings []posting, source *table, bucket, pageCount int,
) ([]posting, error) {
	encoded, err := a.readExtent(ctx, source.object, source.buckets[bucket], source.cached)
	if err != nil {
		return nil, err
	}
	postings, err = appendPostings(postings, encoded, pageCount)
	return postings, a.wrapDamage(source.object, err)
}

// findPages returns the pages of source that may change key, each once.
func (a *Archive) findPages(ctx context.Context, source *table, key []byte) (found []pageReference, err error) {
	hashes := []posting{hashKey(key)}
	for i := range source.segments {
		for _, length := range source.segments[i].rangePrefixLengths {
			if length <= uint64(len(key)) {
				hashes = append(hashes, hashRangePrefix(key[:length]))
			}
		}
	}
	slices.Sort(hashes)
	pages, lastBucket := source.listPages(), -1
	var postings []posting
	for _, hash := range slices.Compact(hashes) {
		if bucket := selectBucket(hash, len(source.buckets)); bucket != lastBucket {
			if postings, err = a.readBucket(ctx, postings[:0], source, bucket, len(pages)); err != nil {
				return nil, err
			}
			lastBucket = bucket
		}
		for _, candidate := range postings {
			if page := &pages[candidate&pageNumberMask]; candidate&^pageNumberMask == hash && page.segment != nil {
				found, page.segment = append(found, *page), nil
			}
		}
	}
	return found, nil
}

// indexer writes the indexes that are due.
type indexer struct {
	archive *Archive
	logger  *slog.Logger
	// indexed has, by level, the position of the last table that is known to exist.
	indexed map[kind]block.Position
}

// writeIndexes merges the tables up to stored, whose segment must have existed before the call. A listing that is
// concurrent with two writes can miss the first and have the second, and an index would then omit it for good.
func (x *indexer) writeIndexes(ctx context.Context, stored block.Position) error {
	for i, level := range levels[1:] {
		written, err := x.archive.listObjects(ctx, level, x.indexed[level])
		if err != nil {
			return err
		} else if len(written) > 0 {
			x.indexed[level] = getLast(written).position
		}
		pending, err := x.archive.listObjects(ctx, levels[i], x.indexed[level])
		if err != nil {
			return err
		}
		pending = slices.DeleteFunc(pending, func(source object) bool { return source.position.Compare(stored) > 0 })
		for count := countMergedTables(pending); count > 0; count = countMergedTables(pending) {
			if err := x.mergeTables(ctx, level, pending[:count]); err != nil {
				return err
			}
			x.indexed[level], pending = pending[count-1].position, pending[count:]
		}
		stored = x.indexed[level]
	}
	return nil
}

// countMergedTables returns how many of pending the next index takes, or 0 if it is not due. It does not end
// between two tables of one position, since readers would skip the second.
func countMergedTables(pending []object) int {
	var size int64
	for i, source := range pending {
		size += source.tableSize
		isLastOfPosition := i+1 == len(pending) || pending[i+1].position != source.position
		if isLastOfPosition && (i+1 >= mergedTableCount || size >= maxMergedSize) {
			return i + 1
		}
	}
	return 0
}

// mergeTables leaves out a damaged segment, which readers then report as a gap. It replaces a damaged index by the
// segments in its range. So one damaged object does not stop the indexing of all later ones.
func (x *indexer) mergeTables(ctx context.Context, level kind, sources []object) error {
	var segments []segmentInfo
	var postings []posting
	pageCount, previous := 0, x.indexed[level]
	for ; len(sources) > 0; sources = sources[1:] {
		source, added, err := x.readPostings(ctx, sources[0])
		if errors.Is(err, ErrCorrupt) {
			x.logger.Error("leaving a damaged object out of an index", "error", err)
			if sources, err = x.insertSegments(ctx, sources, previous); err == nil {
				continue
			}
		}
		if err != nil {
			return err
		}
		for _, entry := range added {
			postings = append(postings, entry+posting(pageCount))
		}
		segments, previous = append(segments, source.segments...), source.position
		pageCount += len(source.listPages())
	}
	if len(segments) == 0 {
		return nil
	}
	name, encoded := encodeTable(level, segments, postings)
	return x.archive.putObject(ctx, name.formatName(), encoded)
}

// insertSegments inserts, after an index at sources[0], the segments from previous up to its end.
func (x *indexer) insertSegments(ctx context.Context, sources []object, previous block.Position) ([]object, error) {
	if sources[0].kind == kindSegment {
		return sources, nil
	}
	var segments []object
	err := x.archive.visitObjects(ctx, kindSegment, previous, func(segment object) bool {
		isCovered := segment.position.Compare(sources[0].position) <= 0
		if isCovered {
			segments = append(segments, segment)
		}
		return isCovered
	})
	return slices.Concat(sources[:1], segments, sources[1:]), err
}

func (x *indexer) readPostings(ctx context.Context, name object) (source *table, postings []posting, err error) {
	if source, err = x.archive.readTable(ctx, name, maxReadSize); err != nil {
		return nil, nil, err
	}
	pageCount := len(source.listPages())
	for bucket := 0; bucket < len(source.buckets) && err == nil; bucket++ {
		postings, err = x.archive.readBucket(ctx, postings, source, bucket, pageCount)
	}
	return source, postings, err
}
