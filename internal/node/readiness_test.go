package node

import (
	"encoding/binary"
	"fmt"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/hulvane/epilog/internal/base/syncutil/virtualtime"
	"github.com/hulvane/epilog/internal/base/testutil"
	"github.com/hulvane/epilog/internal/model/block"
	"github.com/hulvane/epilog/internal/model/block/blocktest"
	"github.com/hulvane/epilog/internal/store"
)

// restartAfterBlock returns a node whose store has a block of blockTime beyond its record of confirmedAt.
func restartAfterBlock(t *testing.T, confirmedAt, blockTime time.Time) *localState {
	state, err := store.Open(store.Options{Directory: t.TempDir()})
	testutil.RequireNoError(t, err)
	t.Cleanup(func() { testutil.RequireNoError(t, state.Close()) })
	n := &localState{config: Config{DataDirectory: t.TempDir()}, store: state, startTime: time.Now()}
	record := block.AppendPosition(block.AppendPosition(nil, block.Origin), block.Origin)
	record = binary.LittleEndian.AppendUint64(record, uint64(confirmedAt.UnixNano()))
	testutil.RequireNoError(t, os.WriteFile(filepath.Join(n.config.DataDirectory, caughtUpFileName), record, 0o600))
	next := block.Seal(block.Origin, 1, blockTime.UnixNano(), &block.Body{}, blocktest.Key{})
	testutil.RequireNoError(t, state.Apply(next))
	n.loadCaughtUpRecord()
	return n
}

// A block keeps the wall time of voters whose clocks were ahead.
func TestFutureBlockTimeDoesNotLowerASavedEstimate(t *testing.T) {
	virtualtime.RunTest(t, func(t *testing.T) {
		n := restartAfterBlock(t, time.Now(), time.Now().Add(time.Hour))
		const age = time.Hour + time.Second
		time.Sleep(age)
		if estimate, _ := n.EstimateStaleness(); estimate < age {
			t.Errorf("estimate = %v, expected at least %v", estimate, age)
		}
	})
}

func TestEstimateSurvivesACrashAfterACatchUp(t *testing.T) {
	n := restartAfterBlock(t, time.Now().Add(-24*time.Hour), time.Now())
	testutil.ExpectFailure(t, "A crash just after a catch-up brings back a site's old estimate", func() error {
		if estimate, _ := n.EstimateStaleness(); estimate > time.Hour {
			return fmt.Errorf("estimate = %v, expected the age of the last block", estimate)
		}
		return nil
	})
}
