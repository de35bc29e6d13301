package client

import (
	"slices"
	"strings"
	"sync"
)

// maxLogRangeCount is the number of leaders' terms after which a Watch can no longer present the log of its index.
const maxLogRangeCount = 16

// maxRereadCount bounds the reads that may pass between a scan and its Watch. Beyond it, that scan must be repeated.
const maxRereadCount = 1024

// logRange is the indexes that scans and watches have returned under one apitypes.HeaderLogID.
type logRange struct {
	logID       string
	first, last uint64
	// isRefused is set once a watch that presented logID has ended with HistoryMismatch.
	isRefused bool
}

func (r logRange) containsIndex(index uint64) bool { return r.first <= index && index <= r.last }

// reread is a scan or a Get that has returned an index of a refused range. The logID of a Get is "".
type reread struct {
	prefix, logID string
	index         uint64
}

// logRangeList lets Watch, which takes only an index, present the log from which the client has that index. One ID
// covers consecutive indexes, so it also holds for those between two that were seen. It is safe for concurrent use.
//
// A refused range stays, because other callers may hold indexes of it. The surviving log has the same indexes, so only
// a caller that has read its keys again, at exactly the index of its Watch, presents another ID.
type logRangeList struct {
	mutex   sync.Mutex
	ranges  []logRange
	rereads []reread
}

func (l *logRangeList) addIndex(logID string, index uint64) {
	if logID == "" {
		return
	}
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if i := slices.IndexFunc(l.ranges, func(seen logRange) bool { return seen.logID == logID }); i >= 0 {
		l.ranges[i].first, l.ranges[i].last = min(l.ranges[i].first, index), max(l.ranges[i].last, index)
		return
	}
	l.ranges = append(l.ranges, logRange{logID: logID, first: index, last: index})
	l.ranges = l.ranges[max(len(l.ranges)-maxLogRangeCount, 0):]
}

// findLogID returns "" for an index that was not seen. If two logs have it, the caller may have read either. The
// earlier one is returned, because a wrong refusal costs only a scan.
func (l *logRangeList) findLogID(prefix string, index uint64) string {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	for _, read := range slices.Backward(l.rereads) {
		if read.index == index && (strings.HasPrefix(prefix, read.prefix) || strings.HasPrefix(read.prefix, prefix)) {
			return read.logID
		}
	}
	for _, seen := range l.ranges {
		if seen.containsIndex(index) {
			return seen.logID
		}
	}
	return ""
}

// recordRefusal follows the refusal of a watch, so that the next scan and watch succeed.
func (l *logRangeList) recordRefusal(logID string) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if i := slices.IndexFunc(l.ranges, func(seen logRange) bool { return seen.logID == logID }); i >= 0 {
		l.ranges[i].isRefused = true
	}
}

// recordRead keeps read if its index is in a refused range.
func (l *logRangeList) recordRead(read reread) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if slices.ContainsFunc(l.ranges, func(r logRange) bool { return r.isRefused && r.containsIndex(read.index) }) {
		l.rereads = append(slices.DeleteFunc(l.rereads, func(other reread) bool { return other == read }), read)
		l.rereads = l.rereads[max(len(l.rereads)-maxRereadCount, 0):]
	}
}
