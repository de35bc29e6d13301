package overlay

import (
	"bytes"
	"iter"
	"runtime/debug"
	"slices"

	"github.com/hulvane/epilog/internal/model/kv"
	"github.com/hulvane/epilog/internal/store/chunk"
)

// A switch to the goroutine that scans the entries costs as much as several entries. So each switch fetches twice as
// many as the last, up to maxEntryBatchSize, and a short scan still reads few that it does not need.
const minEntryBatchSize, maxEntryBatchSize = 2, 64

// Scan yields the records of keys, in ascending order or in reverse. Each is overwritten by the next one, but
// its bytes stay valid. As with View, the caller checks View.Err afterwards.
func (s State) Scan(keys kv.Range, isReverse bool) iter.Seq[*chunk.Record] {
	return func(yield func(*chunk.Record) bool) {
		s.scanSources(keys, isReverse)(func(record *chunk.Record, _ bool) bool { return yield(record) })
	}
}

// scanSources is Scan that also says whether each record is an entry's.
func (s State) scanSources(keys kv.Range, isReverse bool) iter.Seq2[*chunk.Record, bool] {
	return func(yield func(*chunk.Record, bool) bool) {
		segments := slices.Collect(s.Stack.splitRange(keys))
		if isReverse {
			slices.Reverse(segments)
		}
		for _, next := range segments {
			if merge := (segmentMerge{view: s.View, isReverse: isReverse, yield: yield}); !merge.run(next) {
				return
			}
		}
	}
}

// segmentMerge merges the base with the entries of the layers of one segment.
type segmentMerge struct {
	view      View
	isReverse bool
	yield     func(record *chunk.Record, isEntry bool) bool
	// cursors is in the order of the layers, and omits those that have no further entry.
	cursors []*entryCursor
	// winner is the first of the cursors that stand at the next key with an entry, or nil after the last.
	winner *entryCursor
	// isComparing is set while keys are compared, which reads mapped memory.
	isComparing bool
}

// entryCursor stands at entries[0].
type entryCursor struct {
	isRollout bool
	entries   []scannedEntry
	pull      func() ([]scannedEntry, bool)
}

// scannedEntry has passed convertEntry.
type scannedEntry struct {
	record chunk.Record
	isPut  bool
}

// batchEntries yields records in batches that are never empty. Each overwrites the previous one.
func batchEntries(records iter.Seq[*chunk.Record]) iter.Seq[[]scannedEntry] {
	return func(yield func([]scannedEntry) bool) {
		batch := make([]scannedEntry, 0, minEntryBatchSize)
		for record := range records {
			batch = append(batch, scannedEntry{record: *record})
			added := &batch[len(batch)-1]
			if added.isPut = convertEntry(&added.record); len(batch) < cap(batch) {
				continue
			} else if !yield(batch) {
				return
			} else if batch = batch[:0]; cap(batch) < maxEntryBatchSize {
				batch = make([]scannedEntry, 0, 2*cap(batch))
			}
		}
		if len(batch) > 0 {
			yield(batch)
		}
	}
}

func (m *segmentMerge) scanRecords(space kv.Space, keys kv.Range) iter.Seq[*chunk.Record] {
	if m.isReverse {
		return m.view.ScanRecordsReverse(space, keys)
	}
	return m.view.ScanRecords(space, keys)
}

// run reports whether the scan continues after merged.
func (m *segmentMerge) run(merged segment) (canContinue bool) {
	// An embedded reader scans without a guard, so a fault in a comparison has to end here. Any other panic
	// must pass, because yield may be the body of the caller's loop.
	defer debug.SetPanicOnFault(debug.SetPanicOnFault(true))
	defer func() {
		if m.isComparing {
			fault := recover()
			_ = m.view.CatchFault(func() { panic(fault) }) // View.Err reports it.
		}
	}()
	for _, source := range merged.layers {
		pull, stop := iter.Pull(batchEntries(m.scanRecords(kv.System, source.record.ID.BuildEntryRange(merged.keys))))
		defer stop()
		if entries, found := pull(); found {
			m.cursors = append(m.cursors, &entryCursor{isRollout: source.isRollout, entries: entries, pull: pull})
		}
	}
	m.chooseWinner()
	for base := range m.scanRecords(kv.User, merged.keys) {
		if !m.yieldThrough(base) {
			return false
		}
	}
	if m.view.Err() != nil { // The base has ended early, so the further entries would follow a gap.
		return false
	}
	for m.winner != nil {
		if !m.yieldWinner() {
			return false
		}
	}
	return m.view.Err() == nil
}

// yieldThrough yields the entries that precede base, and then the result for its key.
func (m *segmentMerge) yieldThrough(base *chunk.Record) (canContinue bool) {
	for m.winner != nil {
		switch order := m.compareKeys(base.Key, m.winner.entries[0].record.Key); {
		case order < 0:
			return m.yield(base, false)
		case order == 0 && m.winner.isRollout && isTemporary(base):
			return m.passWinner() && m.yield(base, false)
		case order == 0:
			return m.yieldWinner()
		case !m.yieldWinner():
			return false
		}
	}
	return m.yield(base, false)
}

func (m *segmentMerge) yieldWinner() (canContinue bool) {
	entry := &m.winner.entries[0]
	return (!entry.isPut || m.yield(&entry.record, true)) && m.passWinner()
}

// passWinner moves every cursor past the key of the winner. It reports false after damage: a cursor that meets
// some ends early, which must not uncover the base.
func (m *segmentMerge) passWinner() (isIntact bool) {
	key, hasPulled := m.winner.entries[0].record.Key, false
	for _, cursor := range m.cursors {
		if cursor != m.winner && m.compareKeys(cursor.entries[0].record.Key, key) != 0 {
			continue
		} else if cursor.entries = cursor.entries[1:]; len(cursor.entries) == 0 {
			cursor.entries, _ = cursor.pull()
			hasPulled = true
		}
	}
	if hasPulled {
		m.cursors = slices.DeleteFunc(m.cursors, func(cursor *entryCursor) bool { return len(cursor.entries) == 0 })
	}
	m.chooseWinner()
	return !hasPulled || m.view.Err() == nil
}

func (m *segmentMerge) chooseWinner() {
	m.winner = nil
	for _, cursor := range m.cursors {
		if m.winner == nil || m.compareKeys(cursor.entries[0].record.Key, m.winner.entries[0].record.Key) < 0 {
			m.winner = cursor
		}
	}
}

// compareKeys is bytes.Compare in the order of the scan.
func (m *segmentMerge) compareKeys(a, b []byte) int {
	if m.isReverse {
		a, b = b, a
	}
	m.isComparing = true
	order := bytes.Compare(a, b)
	m.isComparing = false
	return order
}
