package sequencer

import (
	"time"

	"github.com/hulvane/epilog/internal/leader/admission"
	"github.com/hulvane/epilog/internal/replication/lag"
)

// UpdateAdmission adapts admission to the fleet's current reports, and returns the result.
// Call it every admission.UpdateInterval, or with the next Tick after that.
func (c *Core) UpdateAdmission(reports []lag.Report) admission.State {
	c.limiter.Update(time.Duration(c.time.Elapsed), reports)
	state := c.limiter.GetState()
	for _, j := range c.jobs.list {
		if d := j.getStagingDecision(); d != nil && j.staging.reference != nil {
			state.StagedSize += min(j.staging.size, d.size)
			state.StagingSize += d.size
		}
	}
	return state
}

func (c *Core) admitSubmission(w *writer, submission *Submission) (admission.Permit, error) {
	keyCount := max(1, submission.countOps()-submission.countCollectionOps())
	if submission.isDifference() {
		keyCount = 1 // commitDecision charges the rest.
	}
	return c.limiter.AdmitWrite(c.now, w.account, &w.Token, keyCount)
}

// measureGuaranteedLoad returns what s takes of the guaranteed rate when it is admitted.
func (s *Submission) measureGuaranteedLoad() admission.Load {
	if s.size > maxInlineSize { // Its staging is paced as background work.
		return admission.Load{ChangeCount: 1, ChangeSize: maxInlineSize}
	}
	return admission.Load{ChangeCount: s.countOps(), ChangeSize: s.Request.Size() + len(s.Request.Message)}
}
