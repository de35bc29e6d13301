package fleet

import (
	"fmt"
	"slices"
	"time"

	"github.com/hulvane/epilog/internal/service/apitypes"
)

// quorumProofAge is the staleness up to which a node's state proves by itself that a
// leader has a majority. It is below pollTimeout, so the proof has lapsed by the
// time that the polls of lost voters fail.
const quorumProofAge = 1500 * time.Millisecond

// assessWrites says whether a write at the node with the report self can commit, and
// if so, who leads. A voter may still claim the leadership after losing its majority.
func assessWrites(voters []apitypes.SiteStatus, self *apitypes.Status) (_ apitypes.WriteAvailability, leader string) {
	writes := apitypes.WriteAvailability{VoterCount: len(voters)}
	var newest, claimant *apitypes.Status
	for _, voter := range voters {
		if !voter.HasAnswered() {
			continue
		}
		if voter.Report.IsVoting && !voter.NeedsUpgrade {
			writes.ReachableVoters++
		}
		if voter.Report.VoterCount > 0 && (newest == nil || voter.Report.Term > newest.Term) {
			newest, writes.VoterCount = voter.Report, voter.Report.VoterCount
		}
		if voter.Report.IsLeader && (claimant == nil || voter.Report.Term > claimant.Term) {
			claimant = voter.Report
		}
	}
	writes.NeededVoters = writes.VoterCount/2 + 1
	hasMajority := writes.ReachableVoters >= writes.NeededVoters
	counts := fmt.Sprintf("%d of %d voters reachable, %d needed",
		writes.ReachableVoters, writes.VoterCount, writes.NeededVoters)
	switch {
	case claimant != nil && hasMajority && isConfirmedWithin(claimant, freshnessLimit):
		leader = claimant.Name
	case isConfirmedWithin(self, quorumProofAge):
		leader = self.Leader // The node cannot poll all of the voters, but follows their log.
	}
	hasLeaderAlarm := func(alarm string) bool {
		return claimant != nil && claimant.Name == leader && slices.Contains(claimant.Alarms, alarm)
	}
	isStalled, isFull := hasLeaderAlarm(apitypes.AlarmSequencerStalled), hasLeaderAlarm(apitypes.AlarmVoterDisksFull)
	writes.Available = leader != "" && !isStalled && !isFull
	switch {
	case isStalled:
		writes.Message = fmt.Sprintf("Writes are unavailable: %s, but the write path of the leader %s has hung",
			counts, leader)
	case isFull:
		writes.Message = fmt.Sprintf("Writes are unavailable: %s, but %s", counts, apitypes.AlarmVoterDisksFull)
	case writes.Available:
		writes.Message = "Writes are available: " + counts
	case self.CutOffMs > 0:
		writes.Message = fmt.Sprintf("Writes are unavailable: %s. %s is cut off, so they may work at other nodes",
			counts, self.Name)
	case hasMajority:
		writes.Message = fmt.Sprintf("Writes are unavailable: %s, but none leads a majority", counts)
	default:
		writes.Message = "Writes are unavailable: " + counts
	}
	return writes, leader
}
