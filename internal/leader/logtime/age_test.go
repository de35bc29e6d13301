package logtime

import (
	"context"
	"path/filepath"
	"testing"
	"time"

	"github.com/hulvane/epilog/internal/base/syncutil/virtualtime"
	"github.com/hulvane/epilog/internal/base/testutil"
	"github.com/hulvane/epilog/internal/model/block"
)

func TestAgeOfTheLogIsProvedAcrossAnOutage(t *testing.T) {
	const outage = time.Hour
	seen := block.Header{History: 1, Term: 7, Stamp: block.NewFormat2Stamp(int64(1000 * time.Hour))}
	later, nextTerm := seen, seen
	later.Time, nextTerm.Term = seen.Time+int64(9*time.Second), 8
	for name, test := range map[string]struct {
		bootID      string
		hasPeer     bool
		last        block.Header
		expectedAge time.Duration
	}{
		"restart":                       {"first", false, seen, outage},
		"reboot":                        {"second", false, seen, 0},
		"reboot beside a running voter": {"second", true, seen, outage},
		"a later block of a slow clock": {"first", false, later, outage - 10*time.Second},
		"a block of an unseen term":     {"first", true, nextTerm, 0},
	} {
		virtualtime.RunTest(t, func(t *testing.T) {
			path, bootTime := filepath.Join(t.TempDir(), "log-age"), time.Now().Add(-time.Minute)
			readClock := func() time.Duration { return time.Since(bootTime) }
			running := openAgeTracker(path, "first", readClock)
			testutil.RequireNoError(t, running.RecordBlock(seen))
			time.Sleep(outage)
			var peers []Peer
			if test.hasPeer {
				peers = append(peers, func(context.Context) ([]byte, error) { return running.EncodeAge(), nil })
			}
			restarted := openAgeTracker(path, test.bootID, readClock)
			testutil.RequireNoError(t, restarted.RecordBlock(test.last))
			if age := time.Since(restarted.FetchSealTime(test.last, 2*outage, peers)); age != test.expectedAge {
				t.Errorf("%s: age = %v, expected %v", name, age, test.expectedAge)
			}
		})
	}
}
