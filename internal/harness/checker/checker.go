package checker

import (
	"fmt"
	"maps"
	"slices"
	"strings"
)

// Check names one property.
type Check string

// The checks. docs/design/fault-testing.md describes each.
const (
	Durability      Check = "durability"
	SingleOrder     Check = "single-order"
	ExactlyOnce     Check = "exactly-once"
	Refusal         Check = "refusal"
	Conditions      Check = "conditions"
	RealTimeOrder   Check = "real-time-order"
	Linearizability Check = "linearizability"
	Atomicity       Check = "atomicity"
	ReadAtIndex     Check = "read-at-index"
	MinIndex        Check = "min-index"
	Watches         Check = "watches"
	Scopes          Check = "scopes"
	Rollouts        Check = "rollouts"
	Staleness       Check = "staleness"
	Freshness       Check = "freshness"
	Availability    Check = "availability"
	Expiry          Check = "expiry"
	Convergence     Check = "convergence"
	Protocol        Check = "protocol"
	Coverage        Check = "coverage"
)

// maxExampleCount bounds the messages kept for each check, since one bug breaks thousands of reads.
const maxExampleCount = 3

// Violations are the failures of one check.
type Violations struct {
	Count    int
	Examples []string
}

// Report is the result of CheckHistory.
type Report struct {
	Violations map[Check]Violations
	// Counts tallies what was checked, for example "http reads ok".
	Counts map[string]int
}

// HasPassed reports whether no check failed.
func (r *Report) HasPassed() bool { return len(r.Violations) == 0 }

// String lists the counts and then the violations, one on each line.
func (r *Report) String() string { return r.FormatCounts() + r.FormatViolations() }

// FormatCounts lists how many operations had each outcome, and how many each check covered.
func (r *Report) FormatCounts() string {
	var text strings.Builder
	for _, name := range slices.Sorted(maps.Keys(r.Counts)) {
		fmt.Fprintf(&text, "%9d %s\n", r.Counts[name], name)
	}
	return text.String()
}

// FormatViolations lists the violated checks, with examples.
func (r *Report) FormatViolations() string {
	var text strings.Builder
	for _, check := range slices.Sorted(maps.Keys(r.Violations)) {
		violations := r.Violations[check]
		fmt.Fprintf(&text, "VIOLATED %s (%d):\n    %s\n", check, violations.Count,
			strings.Join(violations.Examples, "\n    "))
	}
	return text.String()
}

func (r *Report) addViolation(check Check, format string, arguments ...any) {
	violations := r.Violations[check]
	violations.Count++
	if violations.Count <= maxExampleCount {
		violations.Examples = append(violations.Examples, fmt.Sprintf(format, arguments...))
	}
	r.Violations[check] = violations
}

// analysis holds what the checks share.
type analysis struct {
	*History
	Report
	requestsByID map[string]*Request
	// log holds the request that clients saw at each index. Other indexes are
	// administration or other clients' writes, which must not change the workload's keys.
	log           map[uint64]*Request
	sortedIndexes []uint64
	commitIndexes map[*Request]uint64
	model         *model
	timeline      timeline
}

// CheckHistory runs every check.
func CheckHistory(history *History) *Report {
	a := &analysis{
		History: history, Report: Report{Violations: map[Check]Violations{}, Counts: map[string]int{}},
		requestsByID: map[string]*Request{}, log: map[uint64]*Request{}, commitIndexes: map[*Request]uint64{},
	}
	a.reconstructLog()
	for _, request := range a.Requests {
		a.checkRequest(request)
	}
	for _, read := range a.Reads {
		a.checkRead(read)
	}
	for _, watch := range a.Watches {
		a.checkWatch(watch)
	}
	for _, write := range a.ExpiringWrites {
		a.checkExpiringWrite(write)
	}
	a.checkOverlays()
	a.checkAvailability()
	a.checkFinalReads()
	a.checkLinearizability()
	return &a.Report
}

// reconstructLog derives the order of commits from acknowledgements, watch
// events and the modification indexes of items.
func (a *analysis) reconstructLog() {
	var observations []observation
	for _, request := range a.Requests {
		a.requestsByID[request.ID] = request
		for _, attempt := range request.Attempts {
			if attempt.Outcome == Committed && attempt.Index != 0 {
				a.recordCommit(request.ID, attempt.Index, "an acknowledgement", attempt.Call)
				observations = append(observations, observation{attempt.End, attempt.Index})
			}
		}
	}
	for _, watch := range a.Watches {
		for _, event := range watch.Events {
			// Every request has a put, but it may be outside a watch's prefix.
			if event.RequestID != "" && (event.RequestID != UnnamedRequest || watch.Prefix == "") {
				a.recordCommit(event.RequestID, event.Index, "a watch", watch.Call)
			}
			observations = append(observations, observation{event.Time, event.Index})
		}
	}
	for _, read := range a.Reads {
		highestIndex := read.Index
		for _, item := range read.Items {
			if item.ModIndex != 0 {
				a.recordCommit(ParseRequestID(item.Value), item.ModIndex, "a read", read.Call)
				highestIndex = max(highestIndex, item.ModIndex)
			}
		}
		observations = append(observations, observation{read.End, highestIndex})
	}
	a.sortedIndexes = slices.Sorted(maps.Keys(a.log))
	a.model, a.timeline = buildModel(a.log, a.Restores), buildTimeline(observations)
}

func (a *analysis) recordCommit(requestID string, index uint64, source string, call Call) {
	request := a.requestsByID[requestID]
	switch other := a.log[index]; {
	case request == nil:
		a.addViolation(SingleOrder, "%s %s shows request %q at index %d, which no client sent", source, call.describe(),
			requestID, index)
	case other == request:
	case other != nil:
		a.addViolation(SingleOrder, "%s %s shows request %s at index %d, which holds request %s", source,
			call.describe(), requestID, index, other.ID)
	case a.commitIndexes[request] != 0:
		a.addViolation(ExactlyOnce, "%s %s shows request %s at index %d, and it is also at index %d", source,
			call.describe(), requestID, index, a.commitIndexes[request])
		a.log[index] = request
	default:
		a.log[index], a.commitIndexes[request] = request, index
	}
}

// checkErrorCode counts a call, and rejects the codes that a valid, authorized request must never get.
func (a *analysis) checkErrorCode(protocol, kind string, call Call) {
	result := call.ErrorCode
	switch call.ErrorCode {
	case "":
		result = "ok"
	case CodeMalformed, "invalid_request", "unauthenticated", "forbidden", "too_large":
		a.addViolation(Protocol, "%s %s %s: %s: %s", protocol, kind, call.describe(), call.ErrorCode, call.ErrorMessage)
	}
	a.Counts[protocol+" "+kind+" "+result]++
}

func (c Call) describe() string {
	return fmt.Sprintf("at %s (%.3f s to %.3f s)", c.Node, c.Start.Seconds(), c.End.Seconds())
}
