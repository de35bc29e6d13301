package checker

import (
	"fmt"
	"slices"
	"time"
)

const (
	// minSampleSize keeps one lost connection or one election from failing a rare kind of operation.
	minSampleSize = 6
	// largeOpCount separates the workload's staged transactions from its other requests.
	largeOpCount = 100
)

// tally counts the calls of one group.
type tally struct {
	callCount, successCount int
	lastFailure             Call
}

// tallies is indexed by the description of a group.
type tallies map[string]tally

func (t tallies) addCall(group string, call Call) {
	sum := t[group]
	sum.callCount++
	if call.ErrorCode == "" {
		sum.successCount++
	} else {
		sum.lastFailure = call
	}
	t[group] = sum
}

func (t tally) describe(group string) string {
	return fmt.Sprintf("%d of %d %s succeeded; the last failure was %s: %s: %s", t.successCount, t.callCount, group,
		t.lastFailure.describe(), t.lastFailure.ErrorCode, t.lastFailure.ErrorMessage)
}

// checkAvailability keeps a server from passing by refusing. Each kind of operation must
// succeed at least once. While the cluster is healthy, most calls of each kind must, in
// every period and at every node.
func (a *analysis) checkAvailability() {
	overall, healthy := tallies{}, tallies{}
	a.visitCalls(func(kind string, call Call, isRefusalValid bool) {
		overall.addCall(kind, call)
		if period, found := a.findHealthyPeriod(call); found && !isRefusalValid {
			a.Counts["calls checked for availability"]++
			healthy.addCall(fmt.Sprintf("%s in the healthy period from %.3f s", kind, period.Start.Seconds()), call)
			healthy.addCall(fmt.Sprintf("%s in healthy periods at %s", kind, call.Node), call)
		}
	})
	for kind, sum := range overall {
		if sum.callCount >= minSampleSize && sum.successCount == 0 {
			a.addViolation(Coverage, "%s", sum.describe(kind))
		}
	}
	for group, sum := range healthy {
		if sum.callCount >= minSampleSize && sum.successCount <= sum.callCount/2 {
			a.addViolation(Availability, "%s", sum.describe(group))
		}
	}
}

func (a *analysis) findHealthyPeriod(call Call) (Period, bool) {
	index := slices.IndexFunc(a.Healthy, func(period Period) bool { return period.containsCall(call) })
	if index < 0 {
		return Period{}, false
	}
	return a.Healthy[index], true
}

// visitCalls passes every write attempt and read to visit. isRefusalValid marks the
// errors that a healthy cluster may give as often as clients ask for them.
func (a *analysis) visitCalls(visit func(kind string, call Call, isRefusalValid bool)) {
	for _, request := range a.Requests {
		for _, attempt := range request.Attempts {
			isRefusalValid := attempt.Outcome == ConditionFailed || attempt.ErrorCode == CodeNotStored
			visit(request.Protocol+" "+request.describeKind(), attempt.Call, isRefusalValid)
		}
	}
	for _, write := range a.ExpiringWrites {
		visit("http writes with a ttl", write.Call, false)
	}
	visitReads := func(workload string, reads []*Read) {
		for _, read := range reads {
			isRefusalValid := read.ErrorCode == "compacted" || read.ErrorCode == "history_mismatch" ||
				read.ErrorCode == CodeNotStored || read.ErrorCode == "too_stale" && read.MaxStaleness < time.Second
			visit(workload+read.Protocol+" "+read.describeKind(), read.Call, isRefusalValid)
		}
	}
	visitReads("", a.Reads)
	if a.Overlays != nil {
		visitReads("overlay ", a.Overlays.Reads)
	}
}

func (r *Request) describeKind() string {
	switch {
	case len(r.Ops) >= largeOpCount:
		return "large transactions"
	case r.Condition != nil:
		return "conditional writes"
	case slices.ContainsFunc(r.Ops, func(op Op) bool { return op.Kind == DeletePrefix }):
		return "prefix deletes"
	case len(r.Ops) == 1:
		return "single puts"
	default:
		return "multi-key writes"
	}
}

func (r *Read) describeKind() string {
	switch {
	case r.Linearizable:
		return "linearizable reads"
	case r.ExactIndex != 0:
		return "reads at a past index"
	case r.MinIndex != 0:
		return "reads with min_index"
	case r.MaxStaleness != 0:
		return "reads with max_staleness"
	case len(r.Keys) == 0:
		return "scans"
	default:
		return "local reads"
	}
}
