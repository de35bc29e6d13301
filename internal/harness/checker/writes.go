package checker

import "slices"

func (a *analysis) checkRequest(request *Request) {
	for _, attempt := range request.Attempts {
		a.checkErrorCode(request.Protocol, "writes", attempt.Call)
		a.checkWriteScope(request, attempt)
	}
	index := a.commitIndexes[request]
	if index == 0 {
		if acknowledged := request.FindAttempt(Committed); acknowledged != nil && !a.mayBeLostInRestore(acknowledged) {
			a.addViolation(Durability, "request %s was acknowledged %s and is not in the log", request.ID,
				acknowledged.describe())
		}
		return
	}
	if failed := request.FindAttempt(ConditionFailed); failed != nil {
		a.addViolation(Refusal, "request %s got condition_failed %s and is at index %d", request.ID, failed.describe(),
			index)
	}
	a.checkCommitTime(request, index)
	if condition := request.Condition; condition != nil {
		if actual := a.model.getVersion(condition.Key, index-1).modIndex; actual != condition.ModIndex {
			a.addViolation(Conditions, "request %s committed at index %d while %s had mod_index %d, expected %d",
				request.ID, index, condition.Key, actual, condition.ModIndex)
		}
	}
}

// mayBeLostInRestore reports whether a restore can have removed the only evidence of an attempt's index.
func (a *analysis) mayBeLostInRestore(attempt *Attempt) bool {
	return attempt.Index == 0 && slices.ContainsFunc(a.Restores, func(restore Restore) bool {
		return attempt.End < restore.Start && a.timeline.getIndexBefore(attempt.End) >= restore.BackupIndex
	})
}

// checkCommitTime requires an attempt that was not refused and began before index had committed.
func (a *analysis) checkCommitTime(request *Request, index uint64) {
	first := request.Attempts[0]
	if earlierIndex := a.timeline.getIndexBefore(first.Start); index <= earlierIndex {
		a.addViolation(RealTimeOrder, "request %s %s is at index %d, although index %d had committed before",
			request.ID, first.describe(), index, earlierIndex)
		return
	}
	mayHaveCommitted := func(attempt Attempt) bool {
		return attempt.Outcome != Refused && a.timeline.getIndexBefore(attempt.Start) < index
	}
	if !slices.ContainsFunc(request.Attempts, mayHaveCommitted) {
		a.addViolation(Refusal, "request %s was refused with %s %s and is at index %d", request.ID, first.ErrorCode,
			first.describe(), index)
	}
}
