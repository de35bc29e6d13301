package checker

import (
	"maps"
	"slices"
	"time"

	"github.com/anishathalye/porcupine"
)

// searchTimeout bounds Porcupine's exponential search for one key. A correct
// history takes milliseconds, and a timeout is reported as a violation.
const searchTimeout = 30 * time.Second

// registerStep is one operation on one key. An empty value means absent.
type registerStep struct {
	// requiredValue and excludedValue constrain the value before the step.
	requiredValue, excludedValue *string
	newValue                     *string
}

var registerModel = porcupine.Model{
	Init: func() any { return "" },
	Step: func(state, input, _ any) (bool, any) {
		step := input.(registerStep)
		if step.requiredValue != nil && state != *step.requiredValue ||
			step.excludedValue != nil && state == *step.excludedValue {
			return false, state
		}
		if step.newValue != nil {
			return true, *step.newValue
		}
		return true, state
	},
}

// registerHistories holds the operations of each key.
type registerHistories map[string][]porcupine.Operation

func (h registerHistories) addStep(key string, step registerStep, start, end time.Duration) {
	h[key] = append(h[key], porcupine.Operation{Input: step, Call: int64(start), Return: int64(max(start, end))})
}

// checkLinearizability searches for a valid order of the writes, conditions and
// linearizable reads of each key that has any of the latter two. It compares
// values only, so it does not depend on the order that the servers report.
func (a *analysis) checkLinearizability() {
	histories := a.collectRegisterReads()
	a.collectRegisterWrites(histories)
	for key, operations := range histories {
		a.Counts["operations checked for linearizability"] += len(operations)
		if result := porcupine.CheckOperationsTimeout(registerModel, operations,
			searchTimeout); result != porcupine.Ok {
			a.addViolation(Linearizability, "Porcupine's result for the %d operations on %s is %s", len(operations),
				key, result)
			return
		}
	}
}

func (a *analysis) collectRegisterReads() registerHistories {
	histories := registerHistories{}
	for _, read := range a.Reads {
		if read.Linearizable && read.ErrorCode == "" && len(read.Keys) > 0 {
			for _, claim := range a.model.listClaims(read) {
				histories.addStep(claim.Key, registerStep{requiredValue: &claim.Value}, read.Start, read.End)
			}
		}
	}
	for _, request := range a.Requests {
		if condition := request.Condition; condition != nil {
			if failed := request.FindAttempt(ConditionFailed); failed != nil {
				histories.addStep(condition.Key, registerStep{excludedValue: &condition.Value},
					request.Attempts[0].Start, failed.End)
			} else if histories[condition.Key] == nil {
				histories[condition.Key] = []porcupine.Operation{}
			}
		}
	}
	return histories
}

// collectRegisterWrites adds the writes to the keys in histories. A request with
// an unknown outcome counts only if a client saw its effect.
func (a *analysis) collectRegisterWrites(histories registerHistories) {
	sortedKeys := slices.Sorted(maps.Keys(histories))
	for _, request := range a.Requests {
		var end time.Duration
		if acknowledged := request.FindAttempt(Committed); acknowledged != nil {
			end = acknowledged.End
		} else if index := a.commitIndexes[request]; index != 0 {
			end = a.timeline.getCommitTime(index)
		} else {
			continue
		}
		for key, value := range computeWrittenValues(request.Ops, sortedKeys) {
			if histories[key] == nil {
				continue
			}
			step := registerStep{newValue: &value}
			if request.Condition != nil && request.Condition.Key == key {
				step.requiredValue = &request.Condition.Value
			}
			histories.addStep(key, step, request.Attempts[0].Start, end)
		}
	}
	for _, restore := range a.Restores {
		for key := range histories {
			histories.addStep(key, registerStep{newValue: new(a.model.getVersion(key, restore.BackupIndex).value)},
				restore.Start, restore.End)
		}
	}
}
