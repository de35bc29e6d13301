package checkpoint

import (
	"iter"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/hulvane/epilog/internal/base/syncutil"
	"github.com/hulvane/epilog/internal/model/block"
	"github.com/hulvane/epilog/internal/model/kv"
	"github.com/hulvane/epilog/internal/store/chunk"
	"github.com/hulvane/epilog/internal/store/codec"
	"github.com/hulvane/epilog/internal/store/mapped"
)

// State is the state at a mark: the previous checkpoint under the changes since. It is safe for concurrent use.
type State interface {
	// Guard calls use, which may call the other methods, and returns the damage that it meets or else its error.
	Guard(use func() error) error
	// Err returns the damage that a read has met.
	Err() error
	// OpenChanges returns a reader for those of keys that have changed.
	OpenChanges(space kv.Space, keys kv.Range) ChangeReader
	// ScanRecords yields records in key order. Their bytes stay valid after the next one.
	ScanRecords(space kv.Space, keys kv.Range) iter.Seq[*chunk.Record]
	// MayChange reports false only if the checkpoint has the same records of keys as the previous one.
	MayChange(space kv.Space, keys kv.Range) bool
	// AppendChangedKeys appends to an empty buffer, in order, those of keys that were put or individually deleted.
	// It gives up if they exceed maxCount.
	AppendChangedKeys(buffer [][]byte, space kv.Space, keys kv.Range, maxCount int) (changed [][]byte, isComplete bool)
	// ListDeletedRanges returns the range deletions that overlap keys, in any order.
	ListDeletedRanges(space kv.Space, keys kv.Range) []kv.Range
}

// ChangeReader reads the items of ascending keys. Its calls need State.Guard.
type ChangeReader interface {
	// MergeRecord completes item, of which only Key is set, from the changes and the key's record in the previous
	// checkpoint. A Version of 0, in either record, means that the key is absent.
	MergeRecord(previous, item *chunk.Record) error
}

// Pacer decides when and on which thread one worker runs. Its calls do not overlap.
type Pacer interface {
	RunStep(step func())
	// RestAfterWork is called within a step, about once in a millisecond of work. An error ends the Job.
	RestAfterWork() error
}

// Job describes one checkpoint.
type Job struct {
	Layout   Layout
	Previous *Base
	State    State
	// Index and Format are those of the mark.
	Index  uint64
	Format byte
	// IsFull makes the chunks depend on State alone.
	IsFull bool
	// Table is the compression table of State.
	Table *codec.Table
	// Records of RequestSpace that expire before RequestCutoff are dropped.
	RequestCutoff int64
	// Pacers has one element for each concurrent worker. Their number has no effect on the result.
	Pacers []Pacer
	// Output is called concurrently. It may also receive chunks that the result does not list.
	Output Output
}

// task is consecutive ranges whose next chunks depend on no other range.
type task struct {
	space  kv.Space
	ranges []keyRange
	// mustCompact rules out reuse and patches.
	mustCompact bool
	result      []ChunkInfo
}

// Write passes the new chunks of the checkpoint to j.Output, and returns the list for its manifest.
func (j *Job) Write() (chunks []ChunkInfo, err error) {
	tasks, err := j.planTasks()
	if err != nil {
		return nil, err
	}
	pool := j.newPool()
	var group sync.WaitGroup
	for i := range tasks {
		w := <-pool.idle
		if pool.getError() != nil {
			break
		}
		group.Go(func() { w.runAndRelease(func() error { return w.writeTask(&tasks[i]) }) })
	}
	group.Wait()
	for i := range tasks {
		chunks = append(chunks, tasks[i].result...)
	}
	return chunks, pool.getError()
}

// planTasks returns the tasks in the order of the manifest.
func (j *Job) planTasks() (tasks []task, err error) {
	tableBudget := j.Layout.getTableBudget()
	for space := range spaceCount {
		ranges := j.Previous.ranges[space]
		if j.IsFull || !hasWideRanges(j.Format, space) {
			tasks = append(tasks, task{space: space, ranges: ranges, mustCompact: j.IsFull})
			continue
		}
		for len(ranges) > 0 {
			count := j.Layout.countJoinedRanges(ranges)
			next := task{space: space, ranges: ranges[:count]}
			for i := range next.ranges {
				table, err := next.ranges[i].getTable(selectTable(j.Table, space))
				if err != nil {
					return nil, err
				}
				if table != selectTable(j.Table, space) && (tableBudget > 0 || next.mustCompact) {
					next.mustCompact, tableBudget = true, tableBudget-estimateCompressedSize(&next.ranges[i], table)
				}
			}
			tasks, ranges = append(tasks, next), ranges[count:]
		}
	}
	return tasks, nil
}

// hasWideRanges reports whether a range of space may have several base chunks. The private spaces have no patches.
func hasWideRanges(format byte, space kv.Space) bool {
	return format > block.Format2 && space <= kv.System
}

// workerPool holds the workers of a Job that have nothing to do, and the first error of any.
type workerPool struct {
	idle    chan *worker
	failure atomic.Pointer[error]
}

func (j *Job) newPool() *workerPool {
	pool := &workerPool{idle: make(chan *worker, len(j.Pacers))}
	for _, pacer := range j.Pacers {
		pool.idle <- newWorker(j, pool, pacer)
	}
	return pool
}

func (p *workerPool) getError() error {
	if failure := p.failure.Load(); failure != nil {
		return *failure
	}
	return nil
}

// worker writes one chunk at a time.
type worker struct {
	*Job
	*ChunkWriter
	pool  *workerPool
	pacer Pacer
	// These buffers are reused from range to range.
	changedKeys [][]byte
	records     []chunk.Record
	recordBytes []byte
}

func newWorker(job *Job, pool *workerPool, pacer Pacer) *worker {
	w := &worker{Job: job, pool: pool, pacer: pacer}
	w.ChunkWriter = NewChunkWriter(job.Format, job.Index, job.Layout.ChunkSize, job.Output)
	w.UserTable, w.afterWork = job.Table, func() error {
		if err := pool.getError(); err != nil {
			return err
		}
		return pacer.RestAfterWork()
	}
	return w
}

// runAndRelease calls work, and then returns w to its pool.
func (w *worker) runAndRelease(work func() error) {
	w.discardChunk()
	w.Chunks = nil
	if err := syncutil.CatchPanic(work); err != nil {
		w.pool.failure.CompareAndSwap(nil, &err)
	}
	w.pool.idle <- w
}

// runStep calls step, which may read mapped files, on the thread that the pacer chooses.
func (w *worker) runStep(step func() error) (err error) {
	guard := mapped.Guard
	if w.State != nil {
		guard = w.State.Guard
	}
	w.pacer.RunStep(func() { err = syncutil.CatchPanic(func() error { return guard(step) }) })
	return err
}

func (w *worker) writeTask(t *task) (err error) {
	if !hasWideRanges(w.Format, t.space) {
		t.result, err = w.writeNarrowRanges(t)
		return err
	}
	return w.runStep(func() (err error) {
		if !t.mustCompact {
			if t.result, err = w.patchRanges(t.space, t.ranges); !isCompactionNeeded(err) {
				return err
			}
			w.discardChunk()
		}
		t.result, err = w.compactRanges(t.space, t.ranges)
		return err
	})
}

// patchRanges returns the chunks of ranges, with a new patch for each that has changed. If one of them needs
// compaction they all get it, which joins undersized ranges.
func (w *worker) patchRanges(space kv.Space, ranges []keyRange) ([]ChunkInfo, error) {
	for i := range ranges {
		if err := w.patchRange(space, &ranges[i]); err != nil {
			return nil, err
		}
	}
	return slices.Clip(w.Chunks), nil
}
