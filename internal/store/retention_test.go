package store

import (
	"fmt"
	"testing"
	"time"
)

// openNearlyFullSource returns a store, and a function that starts the download of a new checkpoint
// and then passes the retention. isKept reports whether the store still has that checkpoint.
func openNearlyFullSource(t *testing.T, freeSize int64) (s *Store, startDownload func() (isKept bool)) {
	s, load := openLoadedStore(t, Options{Retention: time.Minute, freeSpace: func() int64 { return freeSize }})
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
	s, startDownload := openNearlyFullSource(t, 0)
	for range guaranteedLeaseCount + 1 {
		startDownload()
	}
	// The first download ends. The last one continues from another source, and still polls this one.
	s.leases.leases[0].renewedAt = time.Time{}
	requireEqual(t, "the next checkpoint is kept", startDownload(), true)
}

func TestNearlyFullSourceKeepsAThirdDownloadedCheckpoint(t *testing.T) {
	t.Parallel()
	for freeSize, expected := range map[int64]bool{1 << 30: true, 100: false} {
		_, startDownload := openNearlyFullSource(t, freeSize)
		for range guaranteedLeaseCount {
			requireEqual(t, "the checkpoint is kept", startDownload(), true)
		}
		requireEqual(t, fmt.Sprintf("the third is kept with %d bytes free", freeSize), startDownload(), expected)
	}
}
