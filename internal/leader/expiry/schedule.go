package expiry

import (
	"github.com/hulvane/epilog/internal/model/kv"
)

const (
	// scanInterval is the longest elapsed time between two scans, and the time that one may take.
	scanInterval = horizon / 2
	// minRescanSize is the memory that new entries may take before a scan removes
	// those of overwritten keys, unless the last scan's result was larger still.
	minRescanSize = 32 << 20
)

// Schedule knows when to check each key. It is not safe for concurrent use.
//
// Every expiring put adds an entry, and a scan of the store replaces the entries that were added
// before it. So the memory follows the number of expiring keys, however often they are renewed.
type Schedule struct {
	current [clockCount]*queue
	// replaced is nil between scans. It holds the entries of the blocks up to
	// replacedSequence, and is served until the scan that includes them finishes.
	replaced         *[clockCount]*queue
	replacedSequence uint64
	isScanning       bool
	isScanRequested  bool
	// scanDeadlines is the times by which the next scan must have finished. They include the first key that
	// each List has omitted, because a step of wall time can bring that closer than a timer would expect.
	scanDeadlines earliestTimes
	// scannedSize is the size of the last scan's result, and addedSize that of the later entries.
	scannedSize, addedSize int
	// nextClock alternates, so that a mass expiry on one clock does not delay the keys of the other.
	nextClock clock
	turns     []turn
}

// NewSchedule returns a Schedule that starts with a scan.
func NewSchedule() *Schedule {
	return &Schedule{current: [clockCount]*queue{newQueue(), newQueue()}, isScanRequested: true}
}

// AddList schedules the entries of list. Duplicates are harmless.
func (s *Schedule) AddList(list List) {
	for c := range clockCount {
		s.current[c].addEntries(list.entries[c])
		s.scanDeadlines.addTime(c, list.omitted[c])
	}
	s.addedSize += list.size
}

// RequestScan makes up for deadlines that have been sequenced without a call of AddList.
func (s *Schedule) RequestScan() { s.isScanRequested = true }

// StartScanIfDue reports whether the caller must now pass CollectItems of the applied state, or of
// a newer one, to FinishScan. It waits until that state includes every entry that the scan will
// replace: those up to openSequence, which is the block that takes the next transaction.
func (s *Schedule) StartScanIfDue(now kv.Instant, openSequence, appliedSequence uint64) bool {
	if s.replaced == nil && s.isScanDue(now) {
		s.replaced, s.replacedSequence = new(s.current), openSequence
		s.current, s.addedSize, s.isScanRequested = [clockCount]*queue{newQueue(), newQueue()}, 0, false
		s.scanDeadlines = earliestTimes{elapsedClock: now.Add(horizon).Elapsed}
	}
	if s.replaced == nil || s.isScanning || appliedSequence < s.replacedSequence {
		return false
	}
	s.isScanning = true
	return true
}

func (s *Schedule) isScanDue(now kv.Instant) bool {
	hasGrown := s.addedSize > max(s.scannedSize, minRescanSize)
	return s.isScanRequested || hasGrown || s.scanDeadlines.isAnyReached(now.Add(scanInterval))
}

// FinishScan takes the result of the scan that StartScanIfDue asked for.
func (s *Schedule) FinishScan(list List) {
	s.replaced, s.isScanning, s.scannedSize = nil, false, list.size
	list.size = 0
	s.AddList(list)
}

// HasDue reports whether an entry is due at now.
func (s *Schedule) HasDue(now kv.Instant) bool { return s.findDueQueue(now) != nil }

// PopDue removes an entry that is due at now, if there is one.
func (s *Schedule) PopDue(now kv.Instant) (entry Entry, found bool) {
	due := s.findDueQueue(now)
	if due == nil {
		return Entry{}, false
	}
	s.nextClock = (s.nextClock + 1) % clockCount
	return due.popEntry(), true
}

func (s *Schedule) findDueQueue(now kv.Instant) *queue {
	for i := range clockCount {
		c := (s.nextClock + i) % clockCount
		if s.replaced != nil && s.replaced[c].isDue(c.readTime(now)) {
			return s.replaced[c]
		}
		if s.current[c].isDue(c.readTime(now)) {
			return s.current[c]
		}
	}
	return nil
}
