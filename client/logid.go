package client

import (
	"slices"
	"sync"
)

// maxLogRangeCount is the number of leaders' terms after which a Watch can no longer present the log of its index.
const maxLogRangeCount = 16

// logRange is the indexes that scans and watches have returned under one apitypes.HeaderLogID.
type logRange struct {
	logID       string
	first, last uint64
}

// logRangeList lets Watch, which takes only an index, present the log from which the client has that index. One ID
// covers consecutive indexes, so it also holds for those between two that were seen. It is safe for concurrent use.
type logRangeList struct {
	mutex  sync.Mutex
	ranges []logRange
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
	l.ranges = append(l.ranges, logRange{logID, index, index})
	l.ranges = l.ranges[max(len(l.ranges)-maxLogRangeCount, 0):]
}

// findLogID returns "" for an index that was not seen. If two logs have it, the caller may have read either. The
// earlier one is returned, because a wrong refusal costs only a scan.
func (l *logRangeList) findLogID(index uint64) string {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	for _, seen := range l.ranges {
		if seen.first <= index && index <= seen.last {
			return seen.logID
		}
	}
	return ""
}

// removeLog follows the refusal of a watch, so that the next scan and watch succeed.
func (l *logRangeList) removeLog(logID string) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.ranges = slices.DeleteFunc(l.ranges, func(seen logRange) bool { return seen.logID == logID })
}
