package checkpoint

import (
	"slices"
	"sync"

	"github.com/hulvane/epilog/internal/model/kv"
	"github.com/hulvane/epilog/internal/store/chunk"
)

// compaction rewrites ranges as base chunks. Compressing a record takes several times as long as finding it, and a
// sorted import puts all its keys into one range. So one worker scans, and idle ones build the chunks.
//
// The scan cuts the records into parts of about one chunk, by their uncompressed sizes. A part's chunks therefore
// depend neither on who builds them, nor on how the previous checkpoint stored the records.
type compaction struct {
	*worker
	space kv.Space
	// parts holds the chunks of each part, once helpers has finished.
	parts   []*[]ChunkInfo
	helpers sync.WaitGroup
	// partSize estimates the stored size of the current part. Unless helper is nil, it collects that part's records.
	partSize int
	helper   *worker
}

// compactRanges returns new base chunks for the current items of ranges, grouped into new ranges.
func (w *worker) compactRanges(space kv.Space, ranges []keyRange) (chunks []ChunkInfo, err error) {
	c := &compaction{worker: w, space: space}
	w.Chunks = nil
	if err := c.scanRanges(ranges); err != nil {
		return nil, err
	}
	for _, part := range c.parts {
		chunks = append(chunks, *part...)
	}
	w.Layout.GroupChunks(w.Format, chunks)
	return chunks, nil
}

func (c *compaction) scanRanges(ranges []keyRange) error {
	defer func() { // A memory fault ends the scan with a panic.
		if c.helper != nil {
			c.pool.idle <- c.helper
		}
		c.helpers.Wait()
	}()
	for i := range ranges {
		LoadFiles(ranges[i].files)
		for record := range c.State.ScanRecords(c.space, ranges[i].keys) {
			if err := c.addToPart(record); err != nil {
				return err
			}
		}
		if err := c.State.Err(); err != nil {
			return err
		}
	}
	return c.endPart()
}

func (c *compaction) addToPart(record *chunk.Record) (err error) {
	if c.partSize == 0 {
		c.cutSize = c.Layout.getMaxPartSize()
		select {
		case c.helper = <-c.pool.idle:
			c.helper.records = c.helper.records[:0]
		default:
		}
	}
	if c.helper != nil {
		c.helper.records, err = append(c.helper.records, *record), c.countWork(0)
	} else {
		err = c.AddRecord(c.space, record)
	}
	c.partSize += estimateRecordSize(record, selectTable(c.Table, c.space))
	if err != nil || c.partSize < c.Layout.ChunkSize {
		return err
	}
	return c.endPart()
}

func (c *compaction) endPart() error {
	helper, result := c.helper, new([]ChunkInfo)
	c.parts, c.partSize, c.helper = append(c.parts, result), 0, nil
	if helper == nil {
		err := c.Flush()
		*result, c.Chunks = c.Chunks, nil
		return err
	}
	c.helpers.Go(func() {
		helper.runAndRelease(func() error {
			err := helper.runStep(func() error { return helper.writeRecords(c.space) })
			*result = helper.Chunks
			return err
		})
	})
	return nil
}

// writeRecords writes the chunks of the part in w.records.
func (w *worker) writeRecords(space kv.Space) error {
	w.cutSize = w.Layout.getMaxPartSize()
	for i := range w.records {
		if err := w.AddRecord(space, &w.records[i]); err != nil {
			return err
		}
	}
	return w.Flush()
}

// writeNarrowRanges writes a whole space whose ranges have one base chunk each: any space of format 2, and the
// private ones of later formats. It cannot be divided, because an undersized chunk absorbs the next range.
func (w *worker) writeNarrowRanges(t *task) ([]ChunkInfo, error) {
	const rangesPerStep = 8
	w.cutSize = w.Layout.ChunkSize
	for ranges := range slices.Chunk(t.ranges, rangesPerStep) {
		err := w.runStep(func() (err error) {
			for i := 0; i < len(ranges) && err == nil; i++ {
				err = w.writeNarrowRange(t.space, &ranges[i])
			}
			return err
		})
		if err != nil {
			return nil, err
		}
	}
	err := w.runStep(w.Flush)
	return w.Chunks, err
}

func (w *worker) writeNarrowRange(space kv.Space, source *keyRange) error {
	copyItems := func() error {
		LoadFiles(source.files)
		return w.AddRange(w.State, space, source.keys, w.RequestCutoff)
	}
	if w.IsFull {
		return copyItems()
	}
	table, err := source.getTable(selectTable(w.Table, space))
	if err != nil {
		return err
	}
	if isAbsorbed := w.pending.ItemCount > 0; !isAbsorbed && table == selectTable(w.Table, space) {
		if err := w.patchRange(space, source); !isCompactionNeeded(err) {
			return err
		}
		w.discardChunk()
	}
	w.cutSize = w.Layout.getCutSize(space, source)
	if err := copyItems(); err != nil || w.Layout.isUndersized(space, w.builder.Size()) {
		return err
	}
	return w.Flush()
}
