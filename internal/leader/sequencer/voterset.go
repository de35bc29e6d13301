package sequencer

import (
	"bytes"
	"time"

	"github.com/hulvane/epilog/internal/leader/audit"
	"github.com/hulvane/epilog/internal/leader/writeset"
	"github.com/hulvane/epilog/internal/model/block"
	"github.com/hulvane/epilog/internal/model/kv"
	"github.com/hulvane/epilog/internal/model/system"
)

// SetVoterSet logs voters, if the log holds a different set. The same transaction revokes the certificates
// that each voter that has left was issued before wallTime, so whichever voter leads completes a removal.
func (c *Core) SetVoterSet(voters system.VoterSet, wallTime time.Time) {
	// Read errors are ignored: the leader proposes no block that has read a damaged state.
	previous, _, _ := system.VoterSets.Get(&c.state, "")
	voters.Cutoff = c.chooseVoterCutoff(previous, wallTime)
	op := system.VoterSets.Put("", voters)
	if item, _ := c.state.GetItem(op.Space, op.Key); c.hasSteppedDown || bytes.Equal(item.Value, op.Value) {
		return
	}
	revocations := c.buildRevocations(previous, voters, wallTime)
	// Verification compares the revocations at an index, so they take one.
	transaction, index := block.Transaction{}, c.getLastIndex()
	if len(revocations) > 0 {
		transaction = block.Transaction{Modifies: true, Author: audit.ClusterAuthor, Message: "revoke former voters"}
		index++
	}
	auditOps := audit.DescribeVoterSet(&c.state, voters, revocations).BuildOps(&c.state, index, c.time.Wall)
	transaction.Ops = append(append(auditOps, revocations...), op)
	c.appendTransaction(transaction, nil, writeset.New(transaction.Ops))
}

// chooseVoterCutoff keeps the cutoff of previous throughout its history.
func (c *Core) chooseVoterCutoff(previous system.VoterSet, wallTime time.Time) system.VoterCutoff {
	switch history := c.head.History; {
	case previous.Cutoff.History == history:
		return previous.Cutoff
	case history == block.Origin.History && previous.Leader == "":
		return system.VoterCutoff{History: history}
	default: // A cutoff that is too early accepts a lost voter, so the later of two clocks counts.
		latest := max(wallTime.UnixNano(), c.time.Wall)
		return system.VoterCutoff{History: history, IssuedBefore: time.Unix(0, latest).UTC()}
	}
}

func (c *Core) buildRevocations(previous, next system.VoterSet, wallTime time.Time) (ops []kv.Op) {
	for _, voter := range previous.Voters {
		if next.Contains(voter.Name) {
			continue
		}
		revocation, _, _ := system.Revocations.Get(&c.state, voter.Name)
		ops = append(ops, revocation.Extend(voter, system.ComputeRemovalTime(revocation.IssuedBefore, wallTime)))
	}
	return ops
}
