package sequencer

import (
	"slices"

	"github.com/hulvane/epilog/internal/block"
	"github.com/hulvane/epilog/internal/kv"
)

// staging splits the operations of one transaction into fragments.
type staging struct {
	remaining []kv.Op
	// valueOffset is how many bytes of the value of remaining[0] are staged.
	valueOffset int
	// reference covers the fragments so far. It is nil before the first.
	reference *block.StagedReference
}

func (s *staging) takeFragment(fragmentSize int) (fragment block.Fragment, size int) {
	fragment.StagingID = s.reference.ID
	for len(s.remaining) > 0 && size < fragmentSize {
		op := s.remaining[0]
		op.Value = op.Value[s.valueOffset:]
		if space := fragmentSize - size; op.Kind == kv.Put && len(op.Value) > max(space, fragmentSize/2) {
			fragment.PartialValue, size = op.Value[:space], fragmentSize
			s.valueOffset += space
			break
		}
		fragment.Ops = append(fragment.Ops, op)
		size += op.Size() + recordOverhead
		s.remaining, s.valueOffset = s.remaining[1:], 0
	}
	s.reference.FragmentCount++
	s.reference.Hash = fragment.ExtendHash(s.reference.Hash)
	return fragment, size
}

// findStaging returns the index of the first job with a fragment to send, or -1.
func (q *jobQueue) findStaging() int {
	return slices.IndexFunc(q.jobs, func(j *job) bool {
		return len(j.staging.remaining) > 0 && (!q.isPaused || j.staging.reference != nil)
	})
}

// SetBacklogged delays large transactions while checkpoints lag, which bounds the
// memory of every node during an import. Small writes continue.
func (c *Core) SetBacklogged(isBacklogged bool) { c.jobs.isPaused = isBacklogged }

// stageFragment adds at most one fragment to the open block. Jobs take turns, so
// a rule set does not wait for an import.
func (c *Core) stageFragment() {
	index := c.jobs.findStaging()
	if index < 0 {
		return
	}
	j := c.jobs.jobs[index]
	c.jobs.jobs = append(slices.Delete(c.jobs.jobs, index, index+1), j)
	if j.staging.reference == nil {
		// A fragment ends its block, so this ID is unique.
		j.staging.reference = &block.StagedReference{ID: c.head.Sequence + 1}
	}
	fragment, size := j.staging.takeFragment(c.admission.getFullBlockSize())
	c.open.body.Fragments = append(c.open.body.Fragments, fragment)
	c.open.size += size
	c.admission.addUsage(&c.admission.background, size, fragment.Ops)
}
