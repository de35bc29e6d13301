package checker

import (
	"fmt"
	"math/rand/v2"
	"reflect"
	"strings"
	"testing"
	"time"
)

func (a *analysis) collectRegisterWritesByScan(histories registerHistories) {
	for _, request := range a.Requests {
		var end time.Duration
		if acknowledged := request.FindAttempt(Committed); acknowledged != nil {
			end = acknowledged.End
		} else if index := a.commitIndexes[request]; index != 0 {
			end = a.timeline.getCommitTime(index)
		} else {
			continue
		}
		for key := range histories {
			if value, isWritten := findWrittenValue(request.Ops, key); isWritten {
				step := registerStep{newValue: &value}
				if request.Condition != nil && request.Condition.Key == key {
					step.requiredValue = &request.Condition.Value
				}
				histories.addStep(key, step, request.Attempts[0].Start, end)
			}
		}
	}
	for _, restore := range a.Restores {
		for key := range histories {
			histories.addStep(key, registerStep{newValue: new(a.model.getVersion(key, restore.BackupIndex).value)}, restore.Start, restore.End)
		}
	}
}

func findWrittenValue(ops []Op, key string) (value string, isWritten bool) {
	for _, op := range ops {
		if op.Key == key || op.Kind == DeletePrefix && strings.HasPrefix(key, op.Key) {
			value, isWritten = op.Value, true
		}
	}
	return value, isWritten
}

// Porcupine's verdict is a function of its input, so equal inputs give equal verdicts.
func TestRegisterWritesEqualThoseOfAFullScan(t *testing.T) {
	stepCount := 0
	for seed := range uint64(5000) {
		random := rand.New(rand.NewPCG(seed, 0))
		generateKey := func() (key string) {
			for range random.IntN(5) {
				key += []string{"a", "b", "/", "\xff"}[random.IntN(4)]
			}
			return key
		}
		history := &History{}
		for i := range 1 + random.IntN(40) {
			index, outcome := uint64(i+2), []Outcome{Committed, Committed, Unknown, Refused, ConditionFailed}[random.IntN(5)]
			request := &Request{ID: fmt.Sprint(i), Attempts: newAttempts(i, outcome, index)}
			for j := range 1 + random.IntN(6) {
				op := Op{Kind: []OpKind{Put, Put, Delete, DeletePrefix}[random.IntN(4)], Key: generateKey()}
				if op.Kind == Put {
					op.Value = fmt.Sprintf("%d:%d", i, j)
				}
				request.Ops = append(request.Ops, op)
			}
			if random.IntN(2) == 0 {
				request.Condition = &Item{Key: generateKey(), Value: fmt.Sprint(random.IntN(9))}
			}
			history.Requests = append(history.Requests, request)
			history.Reads = append(history.Reads, &Read{Call: newCall(i), Query: Query{Keys: []string{generateKey()}, Linearizable: true}})
			if outcome == Unknown && random.IntN(2) == 0 {
				history.Watches = append(history.Watches, &Watch{Events: []Event{{Time: newCall(i).End, Index: index, RequestID: request.ID}}})
			}
		}
		if random.IntN(3) == 0 {
			history.Restores = []Restore{{Start: time.Minute, End: time.Hour, BackupIndex: 5, FirstIndex: 1000}}
		}
		a := &analysis{
			History: history, Report: Report{Violations: map[Check]Violations{}, Counts: map[string]int{}},
			requestsByID: map[string]*Request{}, log: map[uint64]*Request{}, commitIndexes: map[*Request]uint64{},
		}
		a.reconstructLog()
		actual, expected := a.collectRegisterReads(), a.collectRegisterReads()
		a.collectRegisterWrites(actual)
		a.collectRegisterWritesByScan(expected)
		if !reflect.DeepEqual(actual, expected) {
			t.Fatalf("seed %d: operations = %v, expected %v", seed, actual, expected)
		}
		for _, operations := range actual {
			stepCount += len(operations)
		}
	}
	t.Logf("compared %d operations", stepCount)
}
