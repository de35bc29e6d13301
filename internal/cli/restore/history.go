package restore

import (
	"fmt"
	"time"

	"github.com/hulvane/epilog/internal/model/backup"
)

// The lost history cannot be asked how far it got, and may itself stem from a
// restore that the backup predates. So the wall clock numbers histories: history N
// begins N milliseconds after historyEpoch, at index N * indexesPerHistory. A later
// one starts beyond any that averaged under 50,000 transactions a second.
const (
	indexesPerHistory = 50
	// maxFirstIndex leaves 10^13 indexes below 10^14, from which Lua prints numbers
	// inexactly. The clock reaches it in 2082.
	maxFirstIndex = 90_000_000_000_000
	// maxClockSkew is how far this host's clock may lag another's.
	maxClockSkew = 5 * time.Minute
)

var historyEpoch = time.Date(2025, time.January, 1, 0, 0, 0, 0, time.UTC)

// chooseHistory returns the number of a history that begins at now, and whose
// first index exceeds that of source and afterIndex.
func chooseHistory(source backup.Header, afterIndex uint64, now time.Time) (uint64, error) {
	if source.Time.Sub(now) > maxClockSkew && afterIndex == 0 {
		return 0, fmt.Errorf(
			"the clock reads %s, before the saved state's time %s; correct it, or pass --after-index with "+
				"an index that "+
				"the lost history never reached",
			now.Format(time.RFC3339), source.Time.Format(time.RFC3339))
	}
	countMillisecondsSince := func(start time.Time) uint64 { return uint64(max(now.Sub(start).Milliseconds(), 0)) }
	// The second term prevails only if the backup's history ran ahead of the clock.
	sourceHistory := min(max(source.History, source.Index/indexesPerHistory), maxFirstIndex)
	history := 1 +
		max(countMillisecondsSince(historyEpoch), sourceHistory+countMillisecondsSince(source.Time),
			afterIndex/indexesPerHistory)
	if history > maxFirstIndex/indexesPerHistory {
		return 0, fmt.Errorf("the new history would start beyond index %d; check the clock (%s) and --after-index",
			uint64(maxFirstIndex), now.Format(time.RFC3339))
	}
	return history, nil
}
