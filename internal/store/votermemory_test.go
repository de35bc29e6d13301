package store

import (
	"errors"
	"testing"
)

func TestVoterWaitsForItsCheckpointOnlyBeforeAFurtherLargeChange(t *testing.T) {
	t.Parallel()
	const memoryLimit = 3 << 20
	var isLeading bool
	s := openStore(t, Options{
		Directory: t.TempDir(), Voter: true, MemoryLimit: memoryLimit, IsFollowing: func() bool { return !isLeading },
	})
	load := newWorkload(1_000_000, 10)
	for s.generation.Load().measureLayerMemory() < memoryLimit/layerMemoryDivisor {
		requireNoError(t, s.Apply(load.sealPuts(1000, load.drawUniform, false)))
	}
	for i := range 10 {
		requireNoError(t, s.Apply(load.sealPuts(1, load.drawUniform, i == 0)))
	}
	applyUntilRefused := func() (retry func() error) {
		for range 20 {
			next := load.sealPuts(1000, load.drawUniform, false)
			if err := s.Apply(next); errors.Is(err, ErrBacklogged) {
				return func() error { return s.Apply(next) }
			}
		}
		t.Fatal("the voter applies a further large change beside a pending checkpoint")
		return nil
	}
	retry := applyUntilRefused()
	requireNoError(t, s.CheckStopped())
	isLeading = true
	requireNoError(t, retry())

	isLeading = false
	retry = applyUntilRefused()
	s.generation.Load().recordCheckpointResult(errors.New("the disk fails"))
	requireNoError(t, retry())

	s.generation.Load().recordCheckpointResult(nil)
	retry = applyUntilRefused()
	writePendingCheckpoint(t, s)
	requireNoError(t, retry())
}
