package checkpoint

import (
	"cmp"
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
	// copiesBytes is set if the scan reuses the memory of its records.
	copiesBytes bool
	// parts holds the chunks of each part, once helpers has finished.
	parts   []*[]ChunkInfo
	helpers sync.WaitGroup
	// partSize estimates the stored size of the current part. Unless helper is nil, it collects that part's records.
	partSize int
	helper   *worker
}

// compactRanges returns new base chunks for the current items of ranges, grouped into new ranges.
func (w *worker) compactRanges(space kv.Space, ranges []keyRange) ([]ChunkInfo, error) {
	c := &compaction{worker: w, space: space}
	return c.writeChunks(func() error {
		for i := range ranges {
			LoadFiles(ranges[i].files)
			for record := range w.State.ScanRecords(space, ranges[i].keys) {
				if err := c.addRecord(space, record); err != nil {
					return err
				}
			}
			if err := w.State.Err(); err != nil {
				return err
			}
		}
		return nil
	})
}

// WriteRecords is Write for a checkpoint that has no Previous and no State. It holds the records of kv.User and
// kv.System that scan adds in order. The bytes of a record may change once add has returned.
func (j *Job) WriteRecords(scan func(add func(kv.Space, *chunk.Record) error) error) (chunks []ChunkInfo, err error) {
	c := &compaction{worker: <-j.newPool().idle, copiesBytes: true}
	err = c.runStep(func() (err error) {
		chunks, err = c.writeChunks(func() error { return scan(c.addRecord) })
		return err
	})
	return chunks, cmp.Or(err, c.pool.getError())
}

// writeChunks returns the chunks of the records that scan passes to addRecord.
func (c *compaction) writeChunks(scan func() error) (chunks []ChunkInfo, err error) {
	defer func() { // A memory fault ends the scan with a panic.
		if c.helper != nil {
			c.pool.idle <- c.helper
		}
		c.helpers.Wait()
	}()
	c.Chunks = nil
	if err := scan(); err != nil {
		return nil, err
	}
	if err := c.endPart(); err != nil {
		return nil, err
	}
	c.helpers.Wait()
	for _, part := range c.parts {
		chunks = append(chunks, *part...)
	}
	c.Layout.GroupChunks(c.Format, chunks)
	return chunks, nil
}

func (c *compaction) addRecord(space kv.Space, record *chunk.Record) (err error) {
	if space != c.space {
		if err := c.endPart(); err != nil {
			return err
		}
		c.space = space
	}
	if c.partSize == 0 {
		c.cutSize = c.Layout.getMaxPartSize()
		select {
		case c.helper = <-c.pool.idle:
			c.helper.records, c.helper.recordBytes = c.helper.records[:0], c.helper.recordBytes[:0]
		default:
		}
	}
	if c.helper != nil {
		c.helper.collectRecord(record, c.copiesBytes)
		err = c.countWork(0)
	} else {
		err = c.AddRecord(space, record)
	}
	c.partSize += estimateRecordSize(record, selectTable(c.Table, space))
	if err != nil || c.partSize < c.Layout.ChunkSize {
		return err
	}
	return c.endPart()
}

func (w *worker) collectRecord(record *chunk.Record, copiesBytes bool) {
	collected := *record
	if copiesBytes {
		start := len(w.recordBytes)
		w.recordBytes = append(append(w.recordBytes, record.Key...), record.Value.Data...)
		keyEnd := start + len(record.Key)
		collected.Key, collected.Value.Data = w.recordBytes[start:keyEnd], w.recordBytes[keyEnd:]
	}
	w.records = append(w.records, collected)
}

func (c *compaction) endPart() error {
	helper, space, result := c.helper, c.space, new([]ChunkInfo)
	c.parts, c.partSize, c.helper = append(c.parts, result), 0, nil
	if helper == nil {
		err := c.Flush()
		*result, c.Chunks = c.Chunks, nil
		return err
	}
	c.helpers.Go(func() {
		helper.runAndRelease(func() error {
			err := helper.runStep(func() error { return helper.writePart(space) })
			*result = helper.Chunks
			return err
		})
	})
	return nil
}

// writePart writes the chunks of the part in w.records.
func (w *worker) writePart(space kv.Space) error {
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
