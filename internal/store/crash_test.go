package store

import (
	"errors"
	"math/rand/v2"
	"syscall"
	"testing"
	"time"
)

// faultScenario is a store's life: blocks, two checkpoints, a snapshot whose
// target moves on, and a last checkpoint. Each step can be repeated after a failure.
type faultScenario struct {
	model        *model
	source       *Store
	older, newer Checkpoint
}

func newFaultScenario(t *testing.T) *faultScenario {
	c := &faultScenario{
		model:  newModel(5),
		source: openStore(t, Options{Directory: t.TempDir(), Voter: true, Retention: 6 * time.Minute}),
	}
	c.model.extendLog(12, true)
	c.model.extendLog(12, true)
	c.older, c.newer = addCertifiedCheckpoint(t, c.source, c.model, 8), addCertifiedCheckpoint(t, c.source, c.model, 6)
	return c
}

// listSteps returns the steps for s. They raise durableSequence as they sync.
func (c *faultScenario) listSteps(t *testing.T, s *Store, durableSequence *uint64) (steps []func() error) {
	writeCheckpoint := func() error {
		position, err := s.Sync()
		*durableSequence = max(*durableSequence, position.Sequence)
		return errors.Join(err, writeCheckpoints(t.Context(), s), s.dropOldCheckpoints(), s.trimLog())
	}
	for i, next := range c.model.blocks[:26] {
		steps = append(steps, func() error { return s.Apply(next) })
		if i%13 == 12 {
			steps = append(steps, writeCheckpoint)
		}
	}
	return append(steps, func() error {
		remaining := len(c.older.Manifest.Chunks)
		_, _, err := transferChunks(c.source, s, c.older, func() bool { remaining--; return remaining > 1 })
		return err
	}, func() error {
		installer, _, err := transferChunks(c.source, s, c.newer, nil)
		if err != nil {
			return err
		}
		return installer.Finish(t.Context(), c.model)
	}, writeCheckpoint)
}

func (c *faultScenario) checkFinalState(t *testing.T, s *Store) {
	t.Helper()
	requireEqual(t, "head", s.Head(), c.model.chain.Head)
	checkHead(t, s, c.model)
	manifest, _ := s.NewestCheckpoint()
	requireEqual(t, "manifest hash", manifest.Hash(), c.newer.Manifest.Hash())
}

func TestCrashBeforeEveryWrite(t *testing.T) {
	t.Parallel()
	for name, isVoter := range map[string]bool{"replica": false, "voter": true} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := newFaultScenario(t)
			options := Options{Directory: t.TempDir(), Voter: isVoter, Retention: time.Minute}
			var durableSequence, crashCount uint64
			crashing := options
			crashing.beforeWrite = func() error {
				options.Directory = copyDirectory(t, crashing.Directory)
				recovered := openStore(t, options)
				if recovered.Head().Sequence < durableSequence {
					t.Fatalf("recovered sequence %d, expected at least %d", recovered.Head().Sequence, durableSequence)
				}
				checkHead(t, recovered, c.model)
				writePendingCheckpoint(t, recovered)
				checkHead(t, recovered, c.model)
				crashCount++
				if crashCount%8 == 0 {
					for _, step := range c.listSteps(t, recovered, new(uint64)) {
						requireNoError(t, step())
					}
					c.checkFinalState(t, recovered)
				}
				return recovered.Close()
			}
			s := openStore(t, crashing)
			for _, step := range c.listSteps(t, s, &durableSequence) {
				requireNoError(t, step())
			}
			c.checkFinalState(t, s)
			t.Logf("recovered from %d crashes", crashCount)
		})
	}
}

func TestFullDiskFailsCleanly(t *testing.T) {
	t.Parallel()
	c := newFaultScenario(t)
	for seed := range uint64(20) {
		random, canFail := rand.New(rand.NewPCG(seed, 0)), false
		s := openStore(t, Options{Directory: t.TempDir(), Voter: seed%2 == 0, beforeWrite: func() error {
			if canFail && random.IntN(20) == 0 {
				return syscall.ENOSPC
			}
			return nil
		}})
		canFail = true
		for _, step := range c.listSteps(t, s, new(uint64)) {
			head := s.Head()
			for err := step(); err != nil; err = step() {
				if !errors.Is(err, syscall.ENOSPC) {
					t.Fatalf("seed %d: error %v, expected ENOSPC", seed, err)
				}
				requireEqual(t, "head after a failure", s.Head(), head)
				checkHead(t, s, c.model)
			}
		}
		canFail = false
		c.checkFinalState(t, reopenStore(t, s))
	}
}
