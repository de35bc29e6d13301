package sequencer

import (
	"bytes"
	"cmp"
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
	voters.ProtocolVersions = mergeProtocolVersions(previous, voters)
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
	auditOps := audit.DescribeVoterSet(&c.state, voters, revocations).BuildOps(&c.state, index, c.blockTime)
	transaction.Ops = append(append(auditOps, revocations...), op)
	c.appendTransaction(transaction, nil, writeset.New(transaction.Ops))
}

// mergeProtocolVersions returns the versions of next, and the previous ones of the voters that had no session with
// this leader. A voter that joins has the leader's version until its first session, which precedes its promotion.
func mergeProtocolVersions(previous, next system.VoterSet) map[string]byte {
	merged := map[string]byte{}
	for _, voter := range next.Voters {
		version := cmp.Or(next.ProtocolVersions[voter.Name], previous.ProtocolVersions[voter.Name])
		if version == 0 && len(previous.Voters) > 0 && !previous.Contains(voter.Name) {
			version = next.ProtocolVersions[next.Leader]
		}
		if version != 0 {
			merged[voter.Name] = version
		}
	}
	return merged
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
