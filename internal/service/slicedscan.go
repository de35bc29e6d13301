package service

import (
	"iter"

	"github.com/hulvane/epilog/internal/base/timeslice"
	"github.com/hulvane/epilog/internal/store/chunk"
)

// scanInSlices passes records to visit as a timeslice.Task, so that clients' scans cannot starve replication.
func scanInSlices(records iter.Seq[*chunk.Record], visit func(*chunk.Record) bool) {
	var task timeslice.Task
	defer task.Finish()
	records(func(record *chunk.Record) bool {
		task.Step(record.Value.Size)
		return visit(record)
	})
}

// sliceScan is scanInSlices as an iterator.
func sliceScan(records iter.Seq[*chunk.Record]) iter.Seq[*chunk.Record] {
	return func(yield func(*chunk.Record) bool) { scanInSlices(records, yield) }
}
