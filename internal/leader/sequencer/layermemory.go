package sequencer

import (
	"github.com/hulvane/epilog/internal/model/errcode"
	"github.com/hulvane/epilog/internal/model/kv"
	"github.com/hulvane/epilog/internal/store/delta"
)

// Each store keeps the keys that have changed since its last checkpoint in memory, in layers. A replica that has no
// room for them continues from a snapshot, but a voter can skip no transaction. So the leader admits only what fits
// the smallest voter, and marks checkpoints as early as that voter would. Its own layers stand for those of the
// others, which have applied the same log.

// A voter has room for layers of 1/spareLayerDivisor of its limit, beside the share of the evaluations. A checkpoint is
// marked at 1/checkpointLayerDivisor, as in package store. So layers beyond the former always have one on its way.
const spareLayerDivisor, checkpointLayerDivisor = 8, 16

var errLayersFull = errcode.New(errcode.Overloaded,
	"earlier transactions fill the voters' memory until their checkpoint is written; retry later")

// VoterMemory is the memory limit of the voter called Name, in bytes.
type VoterMemory struct {
	Name  string
	Limit int64
}

// MemorySource describes the voters' memory. Its functions may be nil, and must be safe for concurrent use.
type MemorySource struct {
	// GetSmallestVoter returns the other voter with the least known limit, or the zero VoterMemory.
	GetSmallestVoter func() VoterMemory
	// MeasureLayers is store.Store.MeasureLayerMemory.
	MeasureLayers func() int64
}

// SetMemorySource applies to the later evaluations.
func (c *Core) SetMemorySource(source MemorySource) { c.jobs.memorySource = source }

func (s MemorySource) findSmallestVoter() VoterMemory {
	if s.GetSmallestVoter == nil {
		return VoterMemory{}
	}
	return s.GetSmallestVoter()
}

// needsCheckpoint reports whether the layers would make the smallest voter mark a checkpoint, if it were the leader.
func (s MemorySource) needsCheckpoint() bool {
	limit := s.findSmallestVoter().Limit
	return limit > 0 && s.MeasureLayers() >= limit/checkpointLayerDivisor
}

func (m *evaluationMemory) measureLayers() {
	if m.measureLayerMemory != nil {
		m.layerSize = m.measureLayerMemory()
	}
}

// measureLayerExcess returns what the layers take from the evaluations' share of limit, which may be 0. They leave a
// quarter of it, so that moderate transactions pass even while checkpoints fail.
func (m *evaluationMemory) measureLayerExcess(limit int64) int {
	return min(int(max(m.layerSize-limit/spareLayerDivisor, 0)), computeEvaluationShare(limit)/4*3)
}

// checkLayerSize fails if the smallest voter can never hold the layer of subject, which has size bytes.
func (m *evaluationMemory) checkLayerSize(subject string, size int) error {
	if share := computeEvaluationShare(m.smallest.Limit); share > 0 && size > share {
		return errcode.New(errcode.TooLarge, "the keys of %s would need over the %d bytes that the memory limit of "+
			"voter %s allows; change the keys in parts, or give that voter more memory",
			subject, share, m.smallest.Name)
	}
	return nil
}

// checkRequestMemory covers a request from which nothing is derived, so that reserveMemory never sees it. The node's
// budget has admitted its bytes, but knows neither the store's copy of long keys nor the earlier layers.
func (e *Evaluation) checkRequestMemory() error {
	memory, size := &e.memory, e.submission.measureEvaluatedMemory()
	switch excess := memory.measureLayerExcess(memory.limit); {
	case e.undoMemory == nil:
	case size > memory.maxSize && e.submission.longKeyMemory > memory.maxSize/spareLayerDivisor:
		return memory.newTooLargeError()
	case excess > 0 && size > memory.maxSize-excess:
		return errLayersFull
	}
	return nil
}

// checkSmallestVoter fails unless a voter with less memory than the leader can apply ops now.
func (e *Evaluation) checkSmallestVoter(ops []kv.Op) error {
	memory, limit := &e.memory, e.memory.smallest.Limit
	if limit == 0 || e.undoMemory == nil || e.submission.expiredLease != nil {
		return nil
	}
	size := 0
	for i := range ops {
		size += int(delta.EstimateMemory(&ops[i]))
	}
	err := memory.checkLayerSize("the transaction", size)
	if err == nil && size+memory.measureLayerExcess(limit) > computeEvaluationShare(limit) {
		return errLayersFull
	}
	return err
}
