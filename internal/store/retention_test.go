package store

import (
	"errors"
	"testing"
	"time"

	"github.com/hulvane/epilog/internal/base/testutil"
)

// openNearlyFullSource returns a store, and a function that starts the download of a new checkpoint
// and then passes the retention. isKept reports whether the store still has that checkpoint.
func openNearlyFullSource(t *testing.T) (s *Store, startDownload func() (isKept bool)) {
	s, load := openLoadedStore(t, Options{Retention: time.Minute, freeSpace: func() int64 { return 1 << 30 }})
	addCheckpoint := func() Checkpoint {
		load.chain.Time += int64(time.Minute)
		requireNoError(t, s.Apply(load.sealPuts(100, load.drawUniform, true)))
		return certifyCheckpoint(t, s, load.chain)
	}
	return s, func() bool {
		hash := addCheckpoint().Manifest.Hash()
		s.RetainCheckpoint(hash)
		for range 3 {
			addCheckpoint()
		}
		_, isKept := s.FindCheckpoint(hash)
		return isKept
	}
}

func TestLeaseOfADroppedCheckpointDisplacesNoOther(t *testing.T) {
	t.Parallel()
	s, startDownload := openNearlyFullSource(t)
	for range guaranteedLeaseCount + 1 {
		startDownload()
	}
	// The first download ends. The last one continues from another source, and still polls this one.
	s.leases.leases[0].renewedAt = time.Time{}
	requireEqual(t, "the next checkpoint is kept", startDownload(), true)
}

func TestNearlyFullSourceKeepsAThirdDownloadedCheckpoint(t *testing.T) {
	t.Parallel()
	_, startDownload := openNearlyFullSource(t)
	for range guaranteedLeaseCount {
		requireEqual(t, "the checkpoint is kept", startDownload(), true)
	}
	testutil.ExpectFailure(t, "A third slow snapshot download restarts if its sources are nearly full", func() error {
		if !startDownload() {
			return errors.New("the third checkpoint was dropped, expected it to be kept")
		}
		return nil
	})
}
